"""Where a run's time went: each phase's tail, what the machines did, and who was last."""

import math
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import host_load
from faults import FAULT_SECONDS
from phases import GATHERED, PHASES, SEEN, STORED, Window, traced, windows_of
from report import LIVE_NS, Run, gathered_runs

START_SECONDS = 2
# A fault delays windows that were on their way, and those that follow its end.
BEFORE_FAULT_SECONDS, AFTER_FAULT_SECONDS = 0.15, 1


def rank(values: Iterable[float], part: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(part * len(ordered)) - 1, 0)]


def table(head: list[str], rows: Iterable[list[str]]) -> str:
    return "\n".join(f"| {' | '.join(row)} |" for row in [head, ["---"] * len(head), *rows])


def wait_ms(window: Window, phase: str, part: float = 1) -> float:
    moments = window.finished[phase].values()
    return (rank(moments, part) - window.close) * 1e3 if moments else math.inf


def phase_table(windows: list[Window]) -> str:
    def usual_and_slowest(waits: list[float]) -> str:
        return f"{rank(waits, 0.5):.0f} / {rank(waits, 0.99):.0f}"

    rows = []
    for phase in PHASES:
        if known := [window for window in windows if window.finished[phase]]:
            half, most, last = ([wait_ms(w, phase, part) for w in known] for part in (0.5, 0.9, 1))
            tail = [end - begin for begin, end in zip(most, last, strict=True)]
            parts = statistics.median(len(window.finished[phase]) for window in known)
            rows.append([phase, f"{parts:.0f}", *map(usual_and_slowest, (half, most, last, tail))])
    head = ["ms after the close, p50 / p99", "parts", "half", "90%", "last", "tail"]
    return table(head, rows)


def use_of(run: Run, folder: Path) -> dict[str, float]:
    load = run.loads[folder]

    def rate(figure: str) -> float:
        return host_load.rate(load[0], load[-1], figure)

    def of_cores(figure: str) -> float:
        return 100 * rate(figure) / rate("all_seconds")

    syncs_ms = [int(words[0]) / 1e3 for _, words in traced(folder, "synced")] or [math.nan]
    return {
        "cores in programs, %": of_cores("user_seconds"),
        "cores in the kernel, %": of_cores("kernel_seconds"),
        "cores stolen, %": of_cores("stolen_seconds"),
        "a thread waits for a core, %": 100 * rate("core_wait_seconds"),
        "in, MB/s": rate("received_bytes") / 1e6,
        "out, MB/s": rate("sent_bytes") / 1e6,
        "written, MB/s": rate("written_bytes") / 1e6,
        "disk busy, %": 100 * rate("disk_busy_seconds"),
        "a piece's sync, p50 ms": rank(syncs_ms, 0.5),
        "a piece's sync, p99 ms": rank(syncs_ms, 0.99),
    }


def use_table(run: Run, lasts: list[str]) -> str:
    """`lasts` are the hosts that were last most often."""
    hosts = {name: use_of(run, folder) for name, folder in run.hosts.items()}
    groups = [list(hosts.values()), [use_of(run, folder) for folder in run.senders.values()]]
    rows = []
    for figure in groups[0][0]:
        spreads = ([use[figure] for use in group] for group in groups)
        row = [f"{statistics.median(values):.1f} / {max(values):.1f}" for values in spreads]
        rows.append([figure, *row, *(f"{hosts[name][figure]:.1f}" for name in lasts)])
    return table(["", "hosts, median / most", "clients, median / most", *lasts], rows)


def last_hosts(windows: list[Window], phase: str) -> Counter[str]:
    known = (window.finished[phase] for window in windows if window.finished[phase])
    return Counter(max(finished, key=finished.__getitem__) for finished in known)


def occasion_of(run: Run, window: Window) -> str:
    if window.close < run.about["begin"] + START_SECONDS:
        return "the start"
    for age in (window.close - moment for moment, _ in run.own_faults()):
        if -BEFORE_FAULT_SECONDS <= age < FAULT_SECONDS + AFTER_FAULT_SECONDS:
            return "a fault's beginning" if age < FAULT_SECONDS / 2 else "a fault's end"
    return "no fault"


def longest_phase(window: Window) -> str:
    reached, took = 0.0, {}
    for phase in PHASES[: PHASES.index(SEEN) + 1]:
        if window.finished[phase]:
            took[phase] = max(wait_ms(window, phase) - reached, 0)
            reached += took[phase]
    return max(took, key=took.__getitem__, default=SEEN)


def listed(counts: Counter[str], total: int) -> str:
    return ", ".join(f"{name} {100 * n / total:.0f}%" for name, n in counts.most_common(5))


def slowest(run: Run, windows: list[Window]) -> str:
    windows = [window for window in windows if window.finished[SEEN]]
    slow = sorted(windows, key=lambda window: -wait_ms(window, SEEN))[: len(windows) // 100 + 1]
    late = sum(wait_ms(window, SEEN) > LIVE_NS / 1e6 for window in windows)
    hedged = sum(bool(window.hedged & {STORED, GATHERED}) for window in slow)
    kinds = {
        "when": Counter(occasion_of(run, window) for window in slow),
        "longest phase": Counter(map(longest_phase, slow)),
        "instrument": Counter(window.instrument for window in slow),
        "last to store": last_hosts(slow, STORED),
        "last at the root": last_hosts(slow, GATHERED),
    }
    return "\n".join(
        [
            f"{late} of {len(windows)} windows that were seen took over 250 ms."
            f" The slowest {len(slow)}, of which {hedged} ended by a detour or a stand-in:",
            *(f"- {kind}: {listed(counts, len(slow))}" for kind, counts in kinds.items()),
        ]
    )


def break_down(directory: Path, results: list[Path], halvard: str) -> None:
    with gathered_runs(directory, results, halvard) as runs:
        for run in runs:
            parts, lasts = [run.text()], Counter[str]()
            if not run.is_probe:
                windows = windows_of(run)
                parts += [phase_table(windows), slowest(run, windows)]
                for phase in (STORED, GATHERED):
                    counts = last_hosts(windows, phase)
                    parts.append(
                        f'Last in all windows for "{phase}": {listed(counts, len(windows))}'
                    )
                    lasts += counts
            parts.append(use_table(run, [name for name, _ in lasts.most_common(4)]))
            print(*parts, "", sep="\n\n")
