"""When each machine finished each phase of each window, by the traces of a run."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from report import Run, read_lines

PULSE_HZ = 60
WINDOW_PULSES = 6
OFFERED, STORED, INGESTED, READ, FOLDED, GATHERED, SEEN, PAINTED = PHASES = (
    "a bank's last pulse is offered",
    "its pieces are on two disks",
    "its ingest has their list",
    "a node has read the window",
    "it has folded the window",
    "a root has its delta",
    "a viewer has the frame",
    "and its picture",
)


@dataclass
class Window:
    instrument: str
    close: float
    # For each phase and each machine, bank or viewer: when it had done all its part.
    finished: dict[str, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))
    # The phases whose last part was done by a stand-in, or on a detour.
    hedged: set[str] = field(default_factory=set)

    def note(self, phase: str, who: str, moment: float, is_hedged: bool = False) -> None:
        finished = self.finished[phase]
        if moment >= max(finished.values(), default=0):
            self.hedged = self.hedged | {phase} if is_hedged else self.hedged - {phase}
        finished[who] = max(moment, finished.get(who, 0))


def traced(folder: Path, kind: str) -> Iterator[tuple[float, list[str]]]:
    """A process that was killed may have left a part of a line, which is left out."""
    for file in folder.glob("trace-*.txt"):
        for moment, *words in map(str.split, file.read_text().split("\n")[:-1]):
            if words[0] == kind:
                yield int(moment) / 1e6, words[1:]


def hosts_of_processes(run: Run) -> dict[str, str]:
    return {
        log.stem.replace("+", "/"): host
        for host, folder in run.hosts.items()
        for log in folder.glob("logs/*.log")
    }


def add_saving(windows: dict[int, Window], folder: Path, hosts: dict[str, str]) -> None:
    batches = {}
    for moment, (bank, batch, pulse) in traced(folder, "offered"):
        number, place = divmod(int(pulse), WINDOW_PULSES)
        if number in windows and place == WINDOW_PULSES - 1:
            batches[bank, batch] = windows[number]
            windows[number].note(OFFERED, bank, moment)
    for moment, (bank, batch, relay, keeper, detoured) in traced(folder, "stored"):
        if window := batches.get((bank, batch)):
            # A piece that had to go again waited for its first relay.
            awaited = relay if detoured == "1" else keeper
            window.note(STORED, hosts[awaited], moment, detoured == "1")


def add_viewers(windows: dict[int, Window], folder: Path) -> None:
    seen = read_lines(next(folder.glob("frames*.jsonl")))
    numbers = {
        each["seq"]: int(each["last_pulse"]) // WINDOW_PULSES
        for each in reversed(seen)
        if each.get("type") == "frame" and each["complete"]
    }
    viewers = (each for each in seen if each.get("type") == "viewer" and each["prompt"])
    for name, viewer in enumerate(viewers):
        pictures = iter(viewer["picture_arrivals"])
        picture = (-1, 0)
        for seq, at_ns in viewer["arrivals"]:
            window = windows.get(numbers.get(seq, -1))
            if window is None or str(name) in window.finished[SEEN]:
                continue
            window.note(SEEN, str(name), at_ns / 1e9)
            while picture and picture[0] < seq:
                picture = next(pictures, None)
            if picture:
                window.note(PAINTED, str(name), picture[1] / 1e9)


def add_folding(windows: dict[str, dict[int, Window]], run: Run, hosts: dict[str, str]) -> None:
    """Both roots get each delta, and the earlier one counts."""
    firsts: dict[tuple[str, str], tuple[float, list[str]]] = {}
    for folder in run.hosts.values():
        for moment, words in traced(folder, "delta"):
            node, _, pulse = words[:3]
            firsts[node, pulse] = min((moment, words), firsts.get((node, pulse), (moment, words)))
    for moment, (node, rank, pulse, *stamps) in firsts.values():
        instrument = node.split("/")[0].rpartition("-")[0]
        if window := windows[instrument].get(int(pulse) // WINDOW_PULSES):
            moments = [*(int(stamp) / 1e6 for stamp in stamps), moment]
            for phase, at in zip((INGESTED, READ, FOLDED, GATHERED), moments, strict=True):
                window.note(phase, hosts[node], at, rank != "0")


def windows_of(run: Run) -> list[Window]:
    hosts = hosts_of_processes(run)
    windows: dict[str, dict[int, Window]] = {}
    for name, folder in run.clients.items():
        windows[name] = {
            line["pulse"] // WINDOW_PULSES: Window(name, line["time_ns"] / 1e9 + 1 / PULSE_HZ)
            for line in read_lines(folder / "ledger.jsonl")
            if line["pulse"] % WINDOW_PULSES == WINDOW_PULSES - 1
        }
        add_saving(windows[name], folder, hosts)
        add_viewers(windows[name], folder)
    add_folding(windows, run, hosts)
    return [window for each in windows.values() for window in each.values()]
