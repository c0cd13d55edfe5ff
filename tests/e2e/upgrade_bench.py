"""Times frames while hosts are upgraded, the level is raised, and hosts are rebooted.

One host is a plain `halvard up`. More are network namespaces, in racks. It prints each step's
length and its frames' waits, and exits with 1 if any waited over 250 ms.
"""

import argparse
import contextlib
import statistics
import sys
import time

from harness.beam import beam_on
from harness.fixtures import launched_clusters
from harness.program import NEXT_PROGRAM, PROGRAM
from harness.site import host_names, site_of

LIMIT_MS = 250
STEPS = "nothing,upgrade,back,upgrade,raise,reboot"


def measure(cluster, site, rate, names):
    def upgrade(program):
        cluster.install(program)
        cluster.run("upgrade")

    def raise_level():
        cluster.run("level", "--raise", "--yes")
        time.sleep(10)

    def reboot():
        with site.rebooting(*site.hosts[1:]) as (command, _):
            command.wait()

    steps = {"nothing": lambda: time.sleep(10), "upgrade": lambda: upgrade(NEXT_PROGRAM)}
    steps |= {"back": lambda: upgrade(PROGRAM), "raise": raise_level, "reboot": reboot}
    longest = 0
    with beam_on(cluster, rate) as beam:
        time.sleep(3)
        for name in names:
            began = time.time_ns()
            steps[name]()
            ended = time.time_ns()
            beam.await_frames()
            waits = {at: ms for at, ms in beam.waits().items() if began <= at <= ended}
            longest = max(longest, *waits.values())
            print(
                f"{name:8} {(ended - began) / 1e9:5.1f} s, {len(waits)} frames:",
                f"median {statistics.median(waits.values()):.0f} ms,",
                f"most {max(waits.values()):.0f} ms",
                *(
                    f"\n  {ms:.0f} ms at {at / 1e9:.2f}"
                    for at, ms in waits.items()
                    if ms > LIMIT_MS
                ),
                flush=True,
            )
    return longest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example")
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--racks", type=int, default=3)
    parser.add_argument("--rate", default="1M")
    parser.add_argument("--steps", default=STEPS, help="one host cannot reboot")
    given = parser.parse_args()
    hosts = host_names(given.hosts)
    with contextlib.ExitStack() as stack:
        start, site = stack.enter_context(launched_clusters()), None
        if len(hosts) == 1:
            cluster = start(given.example, up=False)
            cluster.install(PROGRAM)
            cluster.start()
        else:
            racks = "".join(f"racks.r{n} = {hosts[n :: given.racks]}\n" for n in range(given.racks))
            site = stack.enter_context(
                site_of(start, len(hosts), racks, program=PROGRAM, example=given.example)
            )
            cluster = site.cluster
        return measure(cluster, site, given.rate, given.steps.split(",")) > LIMIT_MS


if __name__ == "__main__":
    sys.exit(main())
