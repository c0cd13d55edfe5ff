"""numpy and scipp on the jobs of `fold_bench --benchmark_filter=reduce`, on one core.

Each starts from unpacked arrays that are sorted by pixel, with all that depends only on a pixel
worked out. Neither finds exact edges or encodes its result. Prints M events/s, each at the better
of two sizes of batch.
"""

import os
import timeit

import numpy as np
import scipp as sc

PERIOD = 1e9 / 60
ROW, COLUMN = np.divmod(np.arange(65536), 256)
ANGLE = np.radians(40 + COLUMN * 100 / 255)
X, Y, Z = 2 * np.sin(ANGLE), (ROW - 127.5) * 0.004, 2 * np.cos(ANGLE)
L2 = np.sqrt(X * X + Y * Y + Z * Z)
PATH, COSINE = 60 + L2, Z / L2
TWO_THETA = np.degrees(np.arccos(COSINE))
D_PER_NS = 1e-3 / (505.556827 * PATH * np.sqrt((1 - COSINE) / 2))
K_NS = 2 * np.pi * PATH / 3.956034006e-6
HKL_NS = [K_NS * one / L2 / (2 * np.pi * 0.2) for one in (-X, -Y, L2 - Z)]
FALL = 4.903325e-18 * (L2 / PATH) ** 2
EARLIEST = {start: start / 3.956034006e-6 * PATH for start in (2.4, 1.76)}


def flight(ids, tofs, start=2.4):
    return tofs + PERIOD * np.ceil((EARLIEST[start][ids] - tofs) * (1 / PERIOD))


def unwrapped_d(ids, tofs, bins=8192):
    return [(flight(ids, tofs) * D_PER_NS[ids], 0, 6, bins)]


def angle_and_d(ids, tofs):
    return [(TWO_THETA[ids], 40, 141, 101), *unwrapped_d(ids, tofs, 1000)]


def qy_and_qx(ids, tofs):
    time, x, z = flight(ids, tofs), X[ids], Z[ids]
    y = Y[ids] + FALL[ids] * time * time
    r = np.sqrt(x * x + y * y + z * z)
    scale = K_NS[ids] / (time * np.sqrt(r * (r + z) * 0.5))
    return [(scale * y, -5, 5, 200), (scale * x, -5, 5, 200)]


def q_and_energy(ids, tofs):
    final = 5.2270376e12 * (L2[ids] / (flight(ids, tofs, 1.76) - 27_435_280)) ** 2
    q = np.sqrt((25 + final - 10 * np.sqrt(final) * COSINE[ids]) * (1 / 2.0721249))
    return [(q, 0, 8, 80), (25 - final, 0, 25, 250)]


def hkl(ids, tofs):
    speed = 1 / flight(ids, tofs)
    return [(one[ids] * speed, -5, 5, 100) for one in HKL_NS]


def by_numpy(axes):
    flat, inside = 0, True
    for values, low, high, bins in axes:
        inside = inside & (values >= low) & (values < high)
        flat = flat * bins + ((values - low) * (bins / (high - low))).astype(np.int64)
    return np.bincount(flat[inside])


def by_scipp(axes):
    table = sc.DataArray(sc.ones(sizes={"event": len(axes[0][0])}))
    edges = {}
    for name, (values, low, high, bins) in zip("abc", axes, strict=False):
        table.coords[name] = sc.array(dims=["event"], values=values)
        edges[name] = sc.linspace(name, low, high, bins + 1)
    return table.hist(edges)


def rate(job, histogram, events):
    random = np.random.default_rng(1)
    ids = np.sort(random.integers(0, 2621, events))
    tofs = random.integers(0, 16_666_666, events, np.int32)
    tries = timeit.repeat(lambda: histogram(job(ids, tofs)), number=1, repeat=2_000_000 // events)
    return events / min(tries) / 1e6


if __name__ == "__main__":
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    for job in unwrapped_d, angle_and_d, qy_and_qx, q_and_energy, hkl:
        best = [
            max(rate(job, by, size) for size in (20_000, 200_000)) for by in (by_numpy, by_scipp)
        ]
        print(f"{job.__name__:14} numpy {best[0]:4.0f}  scipp {best[1]:4.0f}")
