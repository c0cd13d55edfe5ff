"""The directory that every machine of the test gets: who is who, and the files to run with."""

import json
import re
import subprocess
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
REFERENCE = REPOSITORY / "examples/powder.toml"
PROBE_SOURCE = REPOSITORY / "journal/alternatives/whole-path-probe.cpp"


class Failure(Exception):
    """Ends the command, with this message."""


def expand(patterns: str) -> list[str]:
    """The names in a list such as `rack[01-04],spare`."""
    names = []
    for pattern in patterns.split(","):
        if found := re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", pattern):
            head, first, last, tail = found.groups()
            numbers = range(int(first), int(last) + 1)
            names += [f"{head}{number:0{len(first)}}{tail}" for number in numbers]
        else:
            names.append(pattern)
    return names


@dataclass
class Machines:
    """Hosts run the cluster. Each client plays and watches an instrument, or they all share one."""

    hosts: list[str]
    clients: list[str]
    one_instrument: bool = False
    # They are namespaces of one machine, whose kernel counts their cores and disks together.
    shares_cores: bool = False

    @staticmethod
    def load(directory: Path) -> "Machines":
        return Machines(**json.loads((directory / "machines.json").read_text()))

    @property
    def names(self) -> list[str]:
        return self.hosts + self.clients

    @property
    def instruments(self) -> list[str]:
        if self.one_instrument:
            return ["powder"]
        others = [f"powder{number}" for number in range(1, len(self.clients))]
        return [*others, "single"]


def facility_text(machines: Machines, processes: str | None) -> str:
    """The reference instrument for each client. The last has all its banks on one source."""
    table = REFERENCE.read_text()
    if processes:
        table = re.sub(r"(?m)^processes = .*", f"processes = {{ {processes} }}", table)
    text = f'[cluster]\ncredentials = "credentials"\nhosts = {json.dumps(machines.hosts)}\n'
    for name in machines.instruments:
        copy = re.sub(r"(?m)^name = .*", f'name = "{name}"', table, count=1)
        if name == "single":
            copy = copy.replace("first_id =", 'source = "detector", first_id =')
        text += "\n" + copy
    return text


def prepare(directory: Path, machines: Machines, processes: str | None, halvard: str) -> None:
    if len(machines.hosts) < 3:
        raise Failure("the test needs at least three hosts")
    directory.mkdir(parents=True)
    (directory / "machines.json").write_text(json.dumps(asdict(machines)))
    (directory / "facility.toml").write_text(facility_text(machines, processes))
    subprocess.run(
        [halvard, "init", directory / "facility.toml"], check=True, stdout=subprocess.DEVNULL
    )


def sources_of(facility: Path, client: int, clients: int) -> list[str]:
    """A client's part of the one instrument."""
    (instrument,) = tomllib.loads(facility.read_text())["instrument"]
    banks = [bank["name"] for bank in instrument["bank"][client::clients]]
    return banks + ["timing", "monitor", "sample"] * (client == 0)


def name_in_run(instrument: str, start: int) -> str:
    """Each run has names of its own, so that no client takes the last run's cluster for its own."""
    return f"{instrument}-{start}"


def facility_of_run(directory: Path, start: int) -> str:
    text = (directory / "facility.toml").read_text()
    text = text.replace('"credentials"', json.dumps(str(directory.resolve() / "credentials")), 1)
    return re.sub(r'(?m)^name = "(.*)"', lambda m: f'name = "{name_in_run(m[1], start)}"', text)


def build_probe(directory: Path) -> None:
    compiler = ["c++", "-O2", "-std=c++20", str(PROBE_SOURCE), "-lssl", "-lcrypto"]
    subprocess.run([*compiler, "-o", directory / "probe"], check=True)
