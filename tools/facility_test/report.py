"""Judges the runs whose result files have been gathered, and sets them side by side."""

import json
import statistics
import subprocess
import tarfile
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import host_load
from setup import Failure, Machines

WHOLE = "window close to complete frame"
PICTURE = "window close to picture"
# The probe has only this stage and the whole.
SAVING = "source to ingest"
LIVE_NS = 250e6
Spread = dict[str, float]


def spread_of(figures: dict[str, Any] | list[float]) -> Spread:
    values = figures.values() if isinstance(figures, dict) else figures
    numbers = (float("inf") if value == "infinite" else value for value in values)
    return dict(zip(("p50", "p99", "max"), numbers, strict=True))


def read_json(file: Path) -> Any:
    return json.loads(file.read_text())


def read_lines(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def join_ledgers(folders: list[Path]) -> None:
    """Makes the first one's the whole instrument's."""
    pulses: dict[int, Any] = {}
    for file in (file for folder in folders for file in folder.glob("ledger.jsonl")):
        for line in read_lines(file):
            whole = pulses.setdefault(line["pulse"], line | {"events": 0, "readings": []})
            whole["events"] += line["events"]
            whole["readings"] += line["readings"]
            whole["acked_ns"] = max(whole["acked_ns"], line["acked_ns"])
    text = "".join(json.dumps(line) + "\n" for line in pulses.values())
    (folders[0] / "ledger.jsonl").write_text(text)


def seconds_to_catch_up(folder: Path) -> float:
    """From the sources' return until a viewer has every window up to a live one."""
    resumed_ns = int((folder / "resumed").read_text())
    seen = read_lines(next(folder.glob("frames*.jsonl")))
    closes = {each["seq"]: each["close_ns"] for each in seen if each.get("complete")}
    windows = sorted((closes[seq], at) for seq, at in seen[0]["arrivals"] if closes.get(seq))
    latest_ns = 0
    for close_ns, at_ns in windows:
        latest_ns = max(latest_ns, at_ns)
        if close_ns > resumed_ns and at_ns - close_ns <= LIVE_NS:
            return (latest_ns - resumed_ns) / 1e9
    return float("inf")


class Run:
    def __init__(self, directory: Path, folders: dict[int, Path], halvard: str) -> None:
        self.facility = directory / "facility.toml"
        self.halvard = halvard
        machines = Machines.load(directory)
        self.shares_cores = machines.shares_cores
        if absent := [name for place, name in enumerate(machines.names) if place not in folders]:
            raise Failure(f"a run has no result file from {', '.join(absent)}")
        self.hosts = {name: folders[place] for place, name in enumerate(machines.hosts)}
        self.clients = {
            name: folders[place]
            for place, name in enumerate(machines.instruments, len(machines.hosts))
        }
        self.senders = {name: folders[machines.names.index(name)] for name in machines.clients}
        self.about = read_json(folders[0] / "run.json")
        self.is_probe = self.about["probe"] is not None
        span = (self.about["begin"], self.about["begin"] + self.about["seconds"])
        self.loads = {
            folder: host_load.load(folder / "load.jsonl", *span) for folder in folders.values()
        }
        if brief := [machines.names[p] for p, f in folders.items() if len(self.loads[f]) < 2]:
            raise Failure(f"{', '.join(brief)} took no part in the run at {span[0]}")
        self.faults = sorted(self.find_faults())
        self.problems: list[str] = []
        self.verdicts: dict[str, Any] = {}
        # For each instrument and stage.
        self.waits: dict[str, dict[str, Spread]] = {
            name: {} for name in (self.senders if self.is_probe else self.clients)
        }
        if self.is_probe:
            self.read_probe()
        else:
            if machines.one_instrument:
                join_ledgers(list(self.senders.values()))
            self.judge()

    def own_faults(self) -> list[tuple[float, str]]:
        return [
            (float(moment), name)
            for name, folder in self.hosts.items()
            if (folder / "faults").exists()
            for moment in (folder / "faults").read_text().split()
        ]

    def find_faults(self) -> list[tuple[float, str]]:
        """The test's own, or else what something else did to the hosts."""
        return self.own_faults() or [
            (moment, name)
            for name, folder in self.hosts.items()
            for moment in host_load.outages(self.loads[folder])
        ]

    def read_probe(self) -> None:
        for name, folder in self.senders.items():
            figures = read_json(folder / "probe.json")
            self.waits[name] = {
                WHOLE: spread_of(figures["wait"]),
                SAVING: spread_of(figures["save"]),
            }

    def judge(self) -> None:
        first = next(iter(self.clients.values()))
        for name, folder in self.hosts.items():
            for usage in folder.glob("usage*.jsonl"):
                usage.rename(first / f"usage-{name}-{usage.name}")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self.judge_instrument, self.clients))

    def judge_instrument(self, name: str) -> None:
        folder = self.clients[name]
        with (folder / "faults.jsonl").open("w") as faults:
            for moment, host in self.faults:
                fault = {"time_ns": int(moment * 1e9), "kind": "out", "role": "host", "name": host}
                print(json.dumps(fault), file=faults)
        command = [self.halvard, "bench", "judge", name, f"--cluster={self.facility}"]
        command += [f"--records={folder}", f"--warm-up={self.about['warm_up']}"]
        command += ["--no-recount", "--json"]
        judged = subprocess.run(command, capture_output=True, text=True, check=False)
        if not judged.stdout:
            self.problems.append(f"{name}: {judged.stderr.strip()}")
            self.waits[name] = {WHOLE: spread_of([float("inf")] * 3)}
            return
        verdict = self.verdicts[name] = json.loads(judged.stdout)
        self.problems += [f"{name}: {problem}" for problem in verdict["problems"][:3]]
        stages = {WHOLE: verdict["wait_ms"], **verdict["stages_ms"]}
        stages["then its picture"] = verdict["picture_wait_ms"]
        stages[PICTURE] = verdict["close_to_picture_ms"]
        self.waits[name] = {stage: spread_of(each) for stage, each in stages.items() if each}
        first = name == next(iter(self.clients))
        for file in ["recount.json"] + ["recount-alone.json"] * first:
            recount = folder / file
            if self.about["recount"] and not (recount.exists() and read_json(recount)["equal"]):
                self.problems.append(f"{name}: the recount failed or differs")

    def stage(self, stage: str, figure: str) -> list[float]:
        return [waits[stage][figure] for waits in self.waits.values() if stage in waits]

    def rates(self, folders: dict[str, Path], figure: str) -> list[float]:
        loads = (self.loads[folder] for folder in folders.values())
        return [host_load.rate(load[0], load[-1], figure) for load in loads]

    def events_per_second(self) -> float:
        rates = [verdict["events_per_s"] for verdict in self.verdicts.values()]
        return float(sum(rates) or self.about["rate"] * len(self.clients))

    def bytes_an_event(self) -> float:
        return sum(self.rates(self.hosts | self.senders, "sent_bytes")) / self.events_per_second()

    def cores_by_role(self) -> dict[str, float]:
        roles = (each.get("roles", {}) for each in self.verdicts.values())
        return {role: cost["cores"] for each in roles for role, cost in each.items()}

    def late_shares(self) -> dict[str, float]:
        """The part of all instruments' windows that took over 250 ms, by their longest stage."""
        shares: dict[str, float] = defaultdict(float)
        for verdict in self.verdicts.values():
            for stage, share in verdict.get("late_shares", {}).items():
                shares[stage] += share / len(self.verdicts)
        return shares

    def text(self) -> str:
        about = self.about
        kind = " ".join(["probe", *about["probe"]]) if self.is_probe else "Halvard"
        lines = [
            f"{kind}, at {about['start']}: {self.events_per_second() / 1e6:.0f} M events/s on"
            f" {len(self.hosts)} hosts for {about['seconds']} s, with {len(self.faults)} faults",
            f"  {self.bytes_an_event():.1f} bytes an event on the network",
        ]
        if not self.shares_cores:
            cores = self.rates(self.hosts, "busy_seconds")
            lines[-1] += (
                f"; {sum(cores):.0f} cores on the hosts, {max(cores):.1f} on the busiest, and"
                f" {max(self.rates(self.senders, 'busy_seconds')):.1f} on the busiest client"
            )
        for figure in ("p50", "p99", "max"):
            row = self.stage(WHOLE, figure)
            lines.append(f"  {figure} by instrument:" + "".join(f" {ms:5.0f}" for ms in row))
        if not self.is_probe:
            lines += self.details()
        return "\n".join(lines)

    def details(self) -> list[str]:
        verdicts = list(self.verdicts.values())
        pictures = "".join(f" {ms:5.0f}" for ms in self.stage(PICTURE, "p99"))
        lines = [f"  p99 to the picture:{pictures}"]
        late = self.late_shares()
        stages = "".join(f"; {stage} {share:.1%}" for stage, share in late.items())
        lines.append(f"  over 250 ms to the picture: {sum(late.values()):.1%}{stages}")
        lines.append(
            "  cores: " + ", ".join(f"{r} {c:.1f}" for r, c in self.cores_by_role().items())
        )
        hops = {hop: rate for each in verdicts for hop, rate in each.get("mb_per_s", {}).items()}
        lines.append("  MB/s: " + ", ".join(f"{h} {r:.0f}" for h, r in hops.items() if r >= 5))
        costs = []
        for index, (_, host) in enumerate(self.faults if verdicts else []):
            waits = (str(each["faults"][index]["wait_ms"]) for each in verdicts)
            costs.append(f"{host} {max(float(wait.removesuffix('inite')) for wait in waits):.0f}")
        if costs:
            lines.append("  longest wait after each fault: " + ", ".join(costs))
        if self.problems:
            return lines + [f"  NOT EXACT: {problem}" for problem in self.problems]
        lines.append("  Every frame equals the ledger, and the workers' audits agree.")
        if silent := [folder for folder in self.clients.values() if (folder / "resumed").exists()]:
            times = "".join(f" {seconds_to_catch_up(folder):5.1f}" for folder in silent)
            lines.append(f"  seconds to make up the silence:{times}")
        if self.about["recount"]:
            lines += self.recounts()
        return lines

    def recounts(self) -> list[str]:
        """Times are of whole commands."""
        together = [read_json(folder / "recount.json") for folder in self.clients.values()]
        alone = read_json(next(iter(self.clients.values())) / "recount-alone.json")
        ended = max(each["began"] + each["seconds"] for each in together)
        seconds = ended - min(each["began"] for each in together)
        events = sum(each["events"] for each in together)

        def speed(events: int, seconds: float) -> str:
            return (
                f"{events / 1e6:.0f} M events in {seconds:.2f} s, {events / seconds / 1e6:.0f} M/s"
            )

        how = "alone" if alone["began"] >= ended else "NOT alone, for too short a --linger"
        return [
            "  The recounts are equal in every bin.",
            f"  All at once: {speed(events, seconds)}",
            f"  One {how}: {speed(alone['events'], alone['seconds'])}",
        ]


def comparison(runs: list[Run]) -> str:
    groups = {
        "Halvard": [run for run in runs if not run.is_probe],
        "probe": [run for run in runs if run.is_probe],
    }
    stages = dict.fromkeys(s for run in runs for waits in run.waits.values() for s in waits)
    lines = [
        "ms: the median instrument's p50, and the worst one's p99, in the median and the worst run",
        " " * 32 + "".join(f"{name:>10} p50    p99  worst" for name in groups),
    ]
    for stage in stages:
        line = f"{stage if stage in (WHOLE, PICTURE) else '  ' + stage:32}"
        for group in groups.values():
            timed = [run for run in group if run.stage(stage, "p50")]
            usual = [statistics.median(run.stage(stage, "p50")) for run in timed]
            worst = [max(run.stage(stage, "p99")) for run in timed]
            figures = (
                (statistics.median(usual), statistics.median(worst), max(worst)) if timed else ()
            )
            line += (" " * 7 + "".join(f"{ms:7.0f}" for ms in figures)).ljust(28)
        lines.append(line.rstrip())
    return "\n".join(lines)


@contextmanager
def gathered_runs(directory: Path, results: list[Path], halvard: str) -> Iterator[list[Run]]:
    """Judged, and in order. Their folders last as long as the context."""
    with tempfile.TemporaryDirectory() as scratch:
        folders: dict[int, dict[int, Path]] = defaultdict(dict)
        for file in (file for place in results for file in place.rglob("*-*.tar.xz")):
            folder = Path(scratch, file.name)
            with tarfile.open(file) as archive:
                archive.extractall(folder)
            about = read_json(folder / "run.json")
            folders[about["start"]][about["place"]] = folder
        if not folders:
            raise Failure("there are no result files in " + ", ".join(map(str, results)))
        yield [Run(directory, folders[start], halvard) for start in sorted(folders)]


def report(directory: Path, results: list[Path], halvard: str) -> bool:
    """Prints the figures, and says whether every count was right."""
    with gathered_runs(directory, results, halvard) as runs:
        print(*(run.text() for run in runs), comparison(runs), sep="\n\n")
        return not any(run.problems for run in runs)
