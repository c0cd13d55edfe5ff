"""A real IOC, `halvard epics` and a cluster, in a network namespace of their own."""

import contextlib
import os
import platform
import signal
import subprocess
from pathlib import Path

import pytest

from .network import Network
from .program import PATIENCE, Child, wait_for

BASE = Path(os.environ.get("HALVARD_EPICS_BASE") or "/nonexistent")
TOOLS = BASE / "bin" / f"linux-{platform.machine()}"
HOST, NEIGHBOUR = "10.0.0.1", "10.0.0.2"
IOC_PORT, OWN_PORT = 15064, 15066
VARIABLES = {
    "EPICS_CA_AUTO_ADDR_LIST": "NO",
    "EPICS_CA_ADDR_LIST": f"127.0.0.1:{IOC_PORT} 127.0.0.1:{OWN_PORT}",
    "EPICS_CAS_INTF_ADDR_LIST": "127.0.0.1",
    "EPICS_CAS_AUTO_BEACON_ADDR_LIST": "NO",
    "EPICS_CAS_BEACON_ADDR_LIST": "127.0.0.1",
    "EPICS_CAS_SERVER_PORT": str(OWN_PORT),
}
FACILITY = """
[[instrument]]
name = "x"
pulse_hz = 60
window_pulses = 6
moderator_distance = 8
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [{ name = "a", width = 64, height = 32, first_id = 1 }]
monitor = [{ name = "m", flight_path = 7 }]
histogram = [{ name = "image" }]
sensor = [
  { name = "omega", unit = "deg", pv = "BL7:OMEGA" },
  { name = "temperature", unit = "K", pv = "BL7:T" },
  { name = "label", pv = "BL7:SAMPLE" },
  { name = "shutter", pv = "BL7:SHUTTER" },
]
"""
RECORDS = """
record(ao, "BL7:OMEGA") { field(EGU, "deg") field(VAL, "0") field(PINI, "YES") }
record(ao, "BL7:T") {
  field(EGU, "K") field(VAL, "4.2") field(PINI, "YES")
  field(HIGH, "300") field(HSV, "MINOR") field(HIHI, "1000") field(HHSV, "INVALID")
}
record(stringout, "BL7:SAMPLE") { field(VAL, "MnF2") field(PINI, "YES") }
record(bo, "BL7:SHUTTER") {
  field(ZNAM, "Shut") field(ONAM, "Open") field(VAL, "1") field(PINI, "YES")
}
record(ao, "BL7:LAMBDA") { field(EGU, "Angstrom") field(VAL, "4.5") field(PINI, "YES") }
record(ao, "BL7:SPEED") { field(EGU, "degrees/s") field(VAL, "3") field(PINI, "YES") }
record(ao, "BL7:COARSE") { field(MDEL, "1") field(VAL, "10") field(PINI, "YES") }
record(calc, "BL7:STEADY") { field(SCAN, ".1 second") field(CALC, "4.2") }
record(waveform, "BL7:TRACE") { field(FTVL, "DOUBLE") field(NELM, "8") }
"""


class Beamline:
    def __init__(self, cluster, network):
        self.cluster, self.network = cluster, network
        self.ioc = self.bridge = None
        self.repeater = self._spawn("caRepeater")

    def _spawn(self, tool, *arguments):
        env = self.cluster.env | {"EPICS_CAS_SERVER_PORT": str(IOC_PORT)}
        return Child([TOOLS / tool, *arguments], self.cluster.directory / f"{tool}.log", env)

    def start_ioc(self):
        records = self.cluster.directory / "beamline.db"
        records.write_text(RECORDS)
        self.ioc = self._spawn("softIoc", "-D", BASE / "dbd/softIoc.dbd", "-S", "-d", records)
        wait_for(lambda: self.get("BL7:T", seconds=1), "the IOC")

    def start_bridge(self, *options):
        options = options or ("--hosts", "localhost")
        self.bridge = self.cluster.spawn("epics", self.cluster.name, "--prefix", "H:", *options)

        def serves():
            assert self.bridge.running(), self.bridge.errors()
            return self.get("H:STATE.SEVR", seconds=1) == "NO_ALARM"

        wait_for(serves, "the instrument's PVs")

    def tool(self, name, *arguments):
        command = [TOOLS / name, *map(str, arguments)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(command, env=self.cluster.env, text=True, **pipes)

    def get(self, pv, seconds=PATIENCE):
        """Its value as text, or None if it is not found. A name that ends in `$` is a long text."""
        caget = self.tool("caget", "-w", seconds, "-t", "-S", "-g", "17", pv)
        shown, _ = caget.communicate()
        return shown.strip() if caget.returncode == 0 else None

    def start_put(self, pv, value):
        """The process ends when the write has had its whole effect."""
        form = ["-S"] if pv.endswith("$") else []
        return self.tool("caput", "-c", "-w", PATIENCE, *form, "--", pv, value)

    def put(self, pv, value):
        caput = self.start_put(pv, value)
        _, errors = caput.communicate()
        assert caput.returncode == 0, errors
        assert "timed out" not in errors

    def close(self):
        for child in (self.ioc, self.repeater):
            if child:
                child.stop(signal.SIGKILL)


@contextlib.contextmanager
def beamline(start_cluster, facility):
    if not TOOLS.is_dir():
        pytest.skip("HALVARD_EPICS_BASE names no EPICS Base")
    with contextlib.closing(Network()) as network:
        try:
            network.create([HOST, NEIGHBOUR])
        except OSError as error:
            pytest.skip(f"no network namespaces here: {error}")
        with network.inside(HOST):
            cluster = start_cluster(text=facility, env=VARIABLES)
            with contextlib.closing(Beamline(cluster, network)) as line:
                line.start_ioc()
                yield line
