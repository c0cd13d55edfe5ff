"""Cases where nothing but a clock, or nothing at all, is left to tell what came first."""

import signal

from harness import wait_for
from harness.by_hand import ByHand
from harness.program import PATIENCE
from harness.shim import Shim
from test_saved_stays_saved import lose_chunks

SLOW_CLOCK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec* t) {
  int result = syscall(SYS_clock_gettime, id, t);
  if (id == CLOCK_REALTIME && access(FLAG, F_OK) == 0) t->tv_sec -= 600;
  return result;
}
"""


def test_a_reading_from_before_a_new_unit_is_not_in_force_though_the_clock_went_back(
    start_cluster, tmp_path
):
    clock = Shim(SLOW_CLOCK, tmp_path)
    with ByHand(start_cluster(env=clock.env), "sample") as beam:
        sample = beam.sources["sample"]
        beam.play(12)
        sample.send_reading("temperature", 300, pulse=beam.pulse)
        sample.flush(PATIENCE)
        clock.flag.touch()
        beam.small.add_sensor("temperature", "mK")
        in_force = beam.play(12)["in_force"]
    assert in_force == {}


def test_a_run_whose_record_and_last_frame_are_lost_is_deleted(start_cluster):
    cluster = start_cluster(
        edit={
            "pulse_hz = 60": "pulse_hz = 60\nbarrier_pulses = 30",
            "[[instrument]]": "[cluster]\nlog_limit_gb = 0.03\n[[instrument]]",
        }
    )
    ledgers = [cluster.generate(0.5, rate="1M") for _ in range(3)]
    cluster.audited_run(3)
    # The log gives up the runs' records and frames.
    cluster.generate(9, run=False, rate="2M")
    lose_chunks(cluster, "_runs", "frames")
    for archiver in cluster.status("archiver"):
        cluster.signal(archiver, signal.SIGKILL)

    def both_are_lost():
        said = cluster.run("archive", "check", "small", check=False).stdout
        return "of small/_runs" in said and "of small/frames" in said

    wait_for(both_are_lost, "the loss")
    cluster.run("archive", "write-off", "small", "--yes")

    def freed_bytes(*what):
        said = cluster.run("archive", "delete", "small", *what, "--yes").stdout
        return float(said.split("freed ")[1].split()[0]) * 1e6

    # Together, the copies take 6 bytes an event. No deletion may take what a later one is for.
    assert freed_bytes("--outside-runs") > 50e6
    for run in (2, 1, 3):
        events = sum(pulse["events"] for pulse in ledgers[run - 1])
        assert freed_bytes("--run", run) > 5.5 * events
