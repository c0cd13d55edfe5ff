"""Loses the timing system and a bank during one run, and checks every bank's counts for each uAh.

    /usr/bin/python3 tests/e2e/gaps_bench.py powder --rate 40M --seconds 10

The data goes to `$TMPDIR`. Timing is killed, and then the last bank, each for that many seconds,
and neither sends what it missed. Meanwhile a log node returns with another cluster's disk. The run
must be exact, and list both gaps. Each bank's counts for each uAh must be those of the stretch
before the faults, within five standard deviations.
"""

import argparse
import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import wait_for
from harness.cluster import Cluster
from harness.program import ROOT, Child

FIRST_PULSE = 9_200_000_000
CALM_S = 4


class Trial:
    def __init__(self, cluster: Cluster, rate: str) -> None:
        self.cluster, self.rate = cluster, rate
        instrument = cluster.api("")
        self.pulse_hz = instrument["pulse_hz"]
        self.banks = {bank["name"]: bank["source"] for bank in instrument["banks"]}
        self.bank = instrument["banks"][-1]["source"]
        rest = {source["name"] for source in instrument["sources"]} - {"timing", self.bank}
        self.start_s = time.time() + 3
        self.players = {names: self.play(names) for names in (",".join(rest), self.bank)}
        self.players["timing"] = self.play("timing", run=True)

    def play(self, sources: str, run: bool = False) -> Child:
        shared = ("--first-pulse", FIRST_PULSE, "--start-at", self.start_s)
        return self.cluster.start_generator(
            86_400, *shared, "--sources", sources, rate=self.rate, run=run
        )

    def under_way(self) -> int:
        return FIRST_PULSE + int((time.time() - self.start_s) * self.pulse_hz)

    @contextmanager
    def losing(self, name: str, seconds: float) -> Iterator[None]:
        self.players[name].stop(signal.SIGKILL)
        back_s = time.time() + seconds
        yield
        time.sleep(max(0, back_s - time.time()))
        # The generator would send its backlog, so another life passes over that first.
        subprocess.run(
            [self.cluster.program, "send", self.cluster.name, name],
            input=json.dumps({"closed": self.under_way() + 1, "jump": True}).encode(),
            env=self.cluster.env,
            stdout=subprocess.DEVNULL,
            check=True,
        )
        self.players[name] = self.play(name)

    def swap_a_log_disk(self, foreign: Path) -> None:
        node = self.cluster.process("log", name="log-1")
        self.cluster.signal(node, signal.SIGSTOP)
        (self.cluster.data / "log-1").rename(self.cluster.directory / "own-disk")
        shutil.copytree(foreign, self.cluster.data / "log-1")
        self.cluster.signal(node, signal.SIGKILL)

        def complaints() -> list[str]:
            problems = [text for one in self.cluster.status() for text in one["problems"]]
            return [text for text in problems if "cluster" in text]

        print("status:", wait_for(complaints, "the foreign disk to be named")[0])

    def rates(self, span: str) -> dict[str, tuple[float, float]]:
        """Each bank's counts for each uAh, and their standard deviation."""
        found = {}
        for bank in self.banks:
            _, header = self.cluster.bins("image", span, bank=bank, columns=1, rows=1)
            divisor = (
                header["divisors"]["banks"][bank] if header["divisors"] else header["exposure"]
            )
            charge = divisor["charge_uah"]
            found[bank] = (header["total"] / charge, header["total"] ** 0.5 / charge)
        return found

    def check(self, seconds: float) -> None:
        cluster = self.cluster
        cluster.run("run", "stop", cluster.name)
        for player in self.players.values():
            player.stop()
        record = cluster.audited_run(1)
        assert record["audit"] == "equal"
        print(cluster.run("recount", cluster.name, "--run", 1).stdout.splitlines()[-1])
        print("exposure:", record["exposure"])
        for gap in record["gaps"]:
            length_s = (gap["last_pulse"] + 1 - gap["first_pulse"]) / self.pulse_hz
            print(f"gap: {gap['source']} for {length_s:.2f} s")
            assert length_s >= seconds
        assert [gap["source"] for gap in record["gaps"]] == ["timing", self.bank]
        calm = self.rates(f"pulses:{FIRST_PULSE}-{FIRST_PULSE + int(self.pulse_hz * (CALM_S - 1))}")
        for bank, (rate, error) in self.rates("run:1").items():
            expected, spread = calm[bank]
            deviations = (rate - expected) / (error**2 + spread**2) ** 0.5
            charge = record["sources"][self.banks[bank]]["charge_uah"]
            print(
                f"{bank}: {charge:.3f} uAh, {rate / expected:.5f} of calm, {deviations:+.1f} sigma"
            )
            assert abs(deviations) < 5


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("example")
    parser.add_argument("--rate", default="1M")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    other = Cluster((ROOT / "examples" / "small.toml").read_text())
    cluster = Cluster((ROOT / "examples" / f"{options.example}.toml").read_text())
    try:
        other.start().generate(1)
        other.stop()
        trial = Trial(cluster.start(), options.rate)
        time.sleep(trial.start_s + CALM_S - time.time())
        with trial.losing("timing", options.seconds):
            pass
        time.sleep(CALM_S)
        with trial.losing(trial.bank, options.seconds):
            trial.swap_a_log_disk(other.data / "log-1")
        time.sleep(CALM_S)
        trial.check(options.seconds)
    finally:
        cluster.close()
        other.close()


if __name__ == "__main__":
    main()
