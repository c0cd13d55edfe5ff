import random

from .program import ROOT, halvard

SMALL = (ROOT / "examples" / "small.toml").read_text()
WITH_DISKS = ("etcd", "log", "archiver")


class Hosts:
    """Hosts that are all this machine's loopback. The cluster's `data` is that of host 9."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stem = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}."
        self.ups = {}

    def describe(self, stores, fronts=(9,), archivers=()):
        lists = dict.fromkeys(("etcd", "log", "archiver"), stores)
        lists["archiver"] = archivers or stores
        lists |= dict.fromkeys(("gateway", "node"), fronts)
        lists |= dict.fromkeys(("ingest", "root", "merger"), (9,))
        lines = [f"{role} = {[f'{self.stem}{n}' for n in on]}\n" for role, on in lists.items()]
        self._write("archivers = 3\n[cluster.hosts]\n" + "".join(lines))

    def describe_as_one_list(self, numbers, racks=None):
        lists = {"hosts": numbers} | {f"racks.{rack}": on for rack, on in (racks or {}).items()}
        lines = [f"{key} = {[f'{self.stem}{n}' for n in on]}\n" for key, on in lists.items()]
        self._write("".join(lines))

    def _write(self, keys):
        self.cluster.config.write_text(f'[cluster]\ncredentials = "credentials"\n{keys}{SMALL}')
        halvard("init", self.cluster.config)

    def data(self, number):
        return self.cluster.directory / f"host{number}"

    def start(self, number, config=None, data=None):
        options = ("--data", data or self.data(number), "--host", f"{self.stem}{number}")
        return self.cluster.spawn("up", config or self.cluster.config, *options)

    def start_all(self, *numbers):
        """A root may lead while some hosts have yet to join, so it waits for those too."""
        self.ups |= {number: self.start(number) for number in numbers}
        self.cluster.start("--host", f"{self.stem}9").process("root", state="leader")
        started = {f"{self.stem}{number}" for number in (9, *self.ups)}
        for one in self.cluster.status():
            state = {"state": "running"} if one["role"] in WITH_DISKS else {}
            if one["host"] in started and not (one["pid"] and state.items() <= one.items()):
                self.cluster.process(name=one["name"], instrument=one["instrument"], **state)

    def says(self, words):
        self.cluster.says(words)

    def status_of(self, number):
        own = self.data(number) / "client.toml"
        return self.cluster.run("status", "--cluster", own, check=False).stdout

    def places(self, *options):
        """The host and pid of each process with a disk, all of which must run."""
        return {
            one["name"]: (int(one["host"].removeprefix(self.stem)), one["pid"])
            for one in self.cluster.roll_call(*options, roles=WITH_DISKS)
        }
