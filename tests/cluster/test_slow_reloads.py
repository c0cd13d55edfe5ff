"""A host is held up in the middle of a reload, as by a disk that stalls."""

import signal
import time

import pytest
from harness import wait_for
from harness.shim import Shim

# Longer than a host may take to give its first answer.
STALL_S = 33
HELD_SYNC = """
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/host1/client.toml")) {
    for (; access(FLAG, F_OK) == 0; usleep(10000)) close(creat(FLAG ".held", 0600));
  }
  return syscall(SYS_fsync, file);
}
"""


def grown(text):
    return text + text[text.index("[[instrument]]") :].replace('"small"', '"other"')


@pytest.fixture
def hosts(loopback_hosts):
    loopback_hosts.describe_as_one_list([1, 2, 9])
    return loopback_hosts


def test_a_reload_waits_for_a_host_whose_disk_stalls(hosts, tmp_path):
    cluster, hold = hosts.cluster, Shim(HELD_SYNC, tmp_path)
    cluster.env |= hold.env
    hosts.start_all(1, 2)
    cluster.config.write_text(grown(cluster.config.read_text()))
    hold.flag.touch()
    reload = cluster.spawn("reload", "--all")
    wait_for(hold.flag.with_suffix(".held").exists, "the host to sync its new file")
    time.sleep(STALL_S)
    hold.flag.unlink()
    reload.wait()
    assert f"still waiting for {hosts.stem}1\n" in [line for _, line in reload.lines]
    hosts.says("Nothing is wrong")


def test_a_reload_waits_for_a_host_that_stalls_while_it_replaces_a_process(hosts):
    cluster = hosts.cluster
    hosts.start_all(1, 2)
    gateway = next(one for one in cluster.roll_call(roles=["gateway"]) if one["host"][-2:] != ".9")
    up = hosts.ups[int(gateway["host"].removeprefix(hosts.stem))]
    cluster.config.write_text(grown(cluster.config.read_text()))
    # A paused process does not end at once, so its replacement is seen to be under way.
    cluster.signal(gateway, signal.SIGSTOP)
    reload = cluster.spawn("reload", "--all")
    left = f"{gateway['host']}: 1 processes left to replace\n"
    wait_for(lambda: left in [line for _, line in reload.lines], "the gateway's turn")
    with cluster.paused({"pid": up.pid}):
        time.sleep(STALL_S)
    reload.wait()
    assert cluster.process(name=gateway["name"])["pid"] != gateway["pid"]
