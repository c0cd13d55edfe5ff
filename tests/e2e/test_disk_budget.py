"""A host's processes share each disk: other work gives way to live writes, and to a slow disk."""

import re
import subprocess

import pytest
from harness import wait_for

STEP_BYTES = 256 << 10


def largest_read_of_a_recount(cluster, trace):
    words = ["strace", "-fo", trace, "--seccomp-bpf", "--trace=pread64", "--raw=pread64"]
    subprocess.run(
        [*words, cluster.program, "recount", "small", "--run", "1"],
        env=cluster.env,
        capture_output=True,
        check=True,
    )
    return max(int(size, 16) for size in re.findall(r"= (0x\w+)$", trace.read_text(), re.M))


def test_a_recount_reads_in_steps_only_beside_live_writes(cluster, tmp_path):
    if subprocess.run(["strace", "-D", "true"], capture_output=True, check=False).returncode != 0:
        pytest.skip("it needs the right to trace a process")
    if subprocess.check_output(["stat", "-fc%T", cluster.data]).strip() == b"tmpfs":
        pytest.skip("memory has no budget")
    cluster.check_run(1, cluster.generate(1, rate="2M"))
    beam = cluster.start_generator(600, run=False)
    wait_for(beam.ledger, "the beam")
    trace = tmp_path / "trace"
    # On a busy machine a second may pass without a live write.
    wait_for(lambda: largest_read_of_a_recount(cluster, trace) == STEP_BYTES, "small steps")
    beam.stop()
    # A recount's own verdict is a live write.
    wait_for(lambda: largest_read_of_a_recount(cluster, trace) > STEP_BYTES, "whole reads", pause=2)


def test_an_export_reads_from_archivers_whose_syncs_hang(start_cluster, tmp_path):
    rule = f'export = "{tmp_path}/files/{{run}}.nxs"'
    cluster = start_cluster(edit={"pulse_hz = 60": f"pulse_hz = 60\n{rule}"})
    wait_for(cluster.start_generator(600, run=False).ledger, "the beam")
    with cluster.paused(*cluster.status("exporter")):
        # Every stream is secured between two writes of frames, so run 1 is by the last.
        for run in 1, 2, 3:
            cluster.run("run", "start", "small")
            cluster.run("run", "stop", "small")
            marks = f"archiver-?/runs/small/{run:010}.finished"
            wait_for(lambda marks=marks: len(list(cluster.data.glob(marks))) >= 2, "the archives")
        for fault in cluster.data.glob("archiver-?/injected-fault"):
            fault.write_text(f"{600 * 10**9} 0 0")
        cluster.says("disk has stalled")
    wait_for(lambda: (cluster.api("runs/1")["file"] or {}).get("path"), "the file")
    logs = "".join(log.read_text() for log in cluster.data.glob("logs/small+exporter-?.log"))
    assert not re.search("export-of-1 .*trying the log and the archive on this host", logs)
    # They would not end by themselves before their syncs do.
    cluster.kill_all("archiver")
