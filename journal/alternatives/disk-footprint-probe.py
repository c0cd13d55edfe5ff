"""Usage: disk-footprint-probe.py DIRECTORY RING_MB LOG_MB_S ARCHIVE_MB_S SECONDS

Plays three log nodes and an archiver on one disk. Prints the worst lag of the middle log node, in ms,
for every 3 s.
"""

import mmap
import multiprocessing
import os
import sys
import time


def play(path: str, mb_s: float, ring_mb: float, start: float, seconds: float) -> list[int]:
    size = int(mb_s * 1e6 / 60) // 4096 * 4096
    block = mmap.mmap(-1, size)
    block[:] = os.urandom(size)
    file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.unlink(path)
    ring = int(min(ring_mb, mb_s * seconds) * 1e6) // size * size
    os.posix_fallocate(file, 0, ring)
    lags = [0] * int(seconds / 3 + 1)
    for pulse in range(int(seconds * 60)):
        due = start + pulse / 60
        time.sleep(max(0, due - time.time()))
        if time.time() > start + seconds + 5:
            break
        os.pwrite(file, block, pulse * size % ring)
        os.fdatasync(file)
        lags[pulse // 180] = max(lags[pulse // 180], int((time.time() - due) * 1e3))
    return lags


def main() -> None:
    ring_mb, log_mb_s, archive_mb_s, seconds = map(float, sys.argv[2:])
    writers = [(log_mb_s, ring_mb)] * 3 + [(archive_mb_s, 1e9)]
    start = time.time() + 1
    jobs = [(f"{sys.argv[1]}/{n}", *writer, start, seconds) for n, writer in enumerate(writers)]
    with multiprocessing.Pool(len(jobs)) as pool:
        logs = pool.starmap(play, jobs, 1)[:3]
    print(*(sorted(lags)[1] for lags in zip(*logs, strict=True)))


if __name__ == "__main__":
    main()
