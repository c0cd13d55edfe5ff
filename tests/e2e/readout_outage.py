"""Runs the example readout through an outage of the cluster, and checks that its run is exact.

Run it on the readout's machine, with a client.toml that may start runs. It plays the timing system
too. Cause the outage once it prints "playing", from elsewhere or with --outage. For example:

    readout_outage.py client.toml powder bank1 --spool /data/spool --rate 40000000 --seconds 90

It needs 3.5 bytes of spool for each event of the outage, and prints its figures as JSON.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "python" / "src"))
import halvard  # noqa: E402

PULSE_HZ = 60
PACKETS_IN_PULSE = 32


def present_pulse():
    return time.time_ns() * PULSE_HZ // 10**9


def events_in_pulse(rate):
    return rate // (PULSE_HZ * PACKETS_IN_PULSE) * PACKETS_IN_PULSE


def play_timing(timing, first, end):
    for pulse in range(first, end):
        time.sleep(max(0, pulse / PULSE_HZ - time.time()))
        timing.send_pulse(pulse, pulse * 10**9 // PULSE_HZ, charge_uah=1, jump=pulse == first)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    for name in ("cluster", "instrument", "source"):
        parser.add_argument(name)
    parser.add_argument("--spool", type=Path, required=True)
    parser.add_argument("--rate", type=int, default=40_000_000, help="events a second")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--pixels", type=int, default=65_535, help="ids from 1 to this")
    parser.add_argument("--outage", help="a shell command, started once it is playing")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    given = parser.parse_args()
    program = given.build / "halvard"

    def command(*words):
        words = [program, *map(str, words), "--cluster", given.cluster]
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout

    first = present_pulse() + 2 * PULSE_HZ
    end = first + given.seconds * PULSE_HZ
    command("run", "start", given.instrument, "--at", first)
    words = [given.cluster, given.instrument, given.source, given.spool / given.source]
    words = [given.build / "tests" / "readout", *words, first, end, given.rate, given.pixels]
    with contextlib.ExitStack() as stack:
        readout = stack.enter_context(subprocess.Popen(map(str, words), stdout=subprocess.PIPE))
        stack.callback(readout.kill)
        options = {"timeout": 600, "program": program, "spool": given.spool / "timing"}
        with halvard.Source(given.instrument, "timing", given.cluster, **options) as timing:
            play_timing(timing, first, first + 1)
            print("playing", file=sys.stderr, flush=True)
            if given.outage:
                stack.enter_context(subprocess.Popen(given.outage, shell=True))
            play_timing(timing, first + 1, end)
        figures = json.loads(readout.communicate()[0])
    figures["seconds_behind_at_end"] = round(time.time() - end / PULSE_HZ, 1)
    figures["made_events"] = events_in_pulse(given.rate) * (end - first)
    print(json.dumps(figures), flush=True)
    assert figures["saved_events"] == figures["made_events"], "not every event was saved"

    command("run", "stop", given.instrument)
    runs = json.loads(command("run", "list", given.instrument, "--json"))
    run = max(runs["runs"] if isinstance(runs, dict) else runs, key=lambda one: one["id"])
    assert run["exposure"]["events"] == figures["made_events"], run
    assert run["sources"][given.source]["pulses"] == end - first, run
    print(command("recount", given.instrument, "--run", run["id"]), end="")


if __name__ == "__main__":
    main()
