"""`halvard up` and the commands that change a running cluster."""

import shutil
import signal

import psutil
import pytest
from harness import halvard, wait_for

ROLES = {"ingest", "log", "worker", "node", "merger", "root", "gateway", "archiver", "etcd"}
PROCESSES = "processes = { workers = 4, nodes = 2, mergers = 2 }"


def pids(cluster, role=None):
    return {(one["instrument"], one["name"]): one["pid"] for one in cluster.status(role)}


def await_health(cluster):
    wait_for(lambda: "Nothing is wrong" in cluster.run("status").stdout, "a healthy cluster")


def await_replacement(cluster, process):
    def replaced():
        (now,) = cluster.status(name=process["name"])
        return now["pid"] not in (None, process["pid"]) and not now["problems"]

    wait_for(replaced, f"{process['name']} to be replaced")


def assert_exact(cluster, generator, run=1):
    """Ends a generator, and checks its run against its ledger, the workers and a recount."""
    assert generator.running()
    assert generator.stop() == 0
    sent = sum(pulse["events"] for pulse in generator.ledger())
    summary = cluster.audited_run(run)
    assert (summary["exposure"]["events"], summary["audit"]) == (sent, "equal")
    cluster.run("recount", cluster.name, "--run", run)


def start_traffic(cluster):
    generator = cluster.start_generator(600)
    wait_for(generator.ledger, "the first acknowledged pulse")
    return generator


@pytest.mark.sanitized
def test_it_starts_everything_stops_everything_and_resumes(cluster):
    everyone = cluster.status()
    assert {one["role"] for one in everyone} == ROLES
    assert {one["pid"] for one in everyone} | {cluster.up.pid} == {p.pid for p in cluster.members()}
    for worker in cluster.status("worker"):
        node = cluster.process("node", name=worker["node"])
        assert psutil.Process(worker["pid"]).ppid() == node["pid"]
    cluster.process("root", state="leader")
    url = cluster.ready.split()[1]
    cluster.generate(0.5)

    second = halvard("up", cluster.config, "--data", cluster.data, check=False)
    assert second.returncode == 1
    assert f"in use by another `halvard up` (pid {cluster.up.pid})" in second.stderr

    cluster.signal(cluster.process("merger"), signal.SIGSTOP)
    assert cluster.stop() == 0
    assert cluster.members() == []
    assert "`halvard up` starts it" in cluster.run("status", check=False).stderr

    assert cluster.start().ready.split()[1] == url
    cluster.run("recount", cluster.name, "--run", 1)


def test_a_cluster_leaves_alone_the_ports_that_another_is_about_to_use(start_cluster):
    first, second = start_cluster(), start_cluster()
    ports = [one.ready.rstrip("/\n").rsplit(":", 1)[1] for one in (first, second)]
    second.stop()
    text = second.client_file.read_text()
    assert f"= {ports[1]}\n" in text
    second.client_file.write_text(text.replace(f"= {ports[1]}\n", f"= {ports[0]}\n"))

    gateway = first.process("gateway", name="gateway-0")
    with first.paused({"pid": first.up.pid, "role": "up"}):
        first.signal(gateway, signal.SIGKILL)
        wait_for(lambda: first.status("gateway", state="dead"), "the port to be free")
        assert f":{ports[0]}/" not in second.start().ready
    await_replacement(first, gateway)


def test_a_description_that_contradicts_the_data_is_refused(cluster):
    cluster.stop()
    text = cluster.config.read_text()
    for old, new, cause in [
        ("first_id = 10001", "first_id = 10002", "'bank' of the instrument 'small' contradicts"),
        ('name = "bank2"', 'name = "bank3"', "bank 'bank3' would reuse pixel id 10001"),
        ("workers = 4", "workers = 2", "'shares' of the instrument 'small' contradicts"),
        ('name = "small"', 'name = "large"', "'large' stands where 'small' stood"),
    ]:
        cluster.config.write_text(text.replace(old, new))
        refused = halvard("up", cluster.config, "--data", cluster.data, check=False)
        assert refused.returncode == 1
        assert cause in refused.stderr
    cluster.config.write_text(text + "\n# A remark changes nothing.\n")
    cluster.start()


def test_a_start_that_cannot_work_says_why_and_leaves_nothing(start_cluster):
    cluster = start_cluster(up=False)
    failed = halvard(
        "up", cluster.config, "--data", cluster.data, check=False, env=cluster.env | {"PATH": "/"}
    )
    assert failed.returncode == 1
    assert "cannot run etcd" in failed.stderr
    assert cluster.members() == []


def test_every_role_is_restarted_and_status_names_the_paused(cluster):
    generator = start_traffic(cluster)
    for role in sorted(ROLES):
        victim = cluster.process(role)
        with cluster.paused(victim):
            assert cluster.process(role, state="paused")["pid"] == victim["pid"]
            assert f"{victim['name']}: A signal has paused it" in cluster.run("status").stdout
        cluster.signal(victim, signal.SIGKILL)
        await_replacement(cluster, victim)
    assert_exact(cluster, generator)


def test_the_run_outlives_up_and_a_new_one_adopts_it(cluster):
    generator = start_traffic(cluster)
    before = pids(cluster)
    cluster.up.stop(signal.SIGKILL)
    victim = cluster.process("merger")
    cluster.signal(victim, signal.SIGKILL)
    wait_for(lambda: cluster.status("merger", state="dead"), "the merger to be seen dead")
    assert "stays so until `halvard up` is back" in cluster.run("status").stdout

    cluster.start()
    changed = [name for (_, name), pid in pids(cluster).items() if pid not in before.values()]
    assert changed == [victim["name"]]
    adopted = cluster.process("root")
    cluster.signal(adopted, signal.SIGKILL)
    await_replacement(cluster, adopted)
    assert_exact(cluster, generator)

    cluster.up.stop(signal.SIGKILL)
    cluster.run("down")
    wait_for(lambda: not cluster.members(), "every process to be gone")


def test_down_ends_a_worker_that_is_still_starting(cluster):
    program = cluster.directory / "slow-halvard"
    shutil.copy(cluster.program, program)
    cluster.run("redeploy", cluster.name, "--program", program)
    starting = cluster.directory / "starting"
    program.unlink()
    program.write_text(f'#!/bin/sh\ntouch {starting}\nsleep 3\nexec {cluster.program} "$@"\n')
    program.chmod(0o700)
    worker = cluster.process("worker")
    cluster.up.stop(signal.SIGKILL)
    cluster.signal(worker, signal.SIGKILL)
    wait_for(starting.exists, "its node to start another")

    cluster.run("down")
    wait_for(lambda: not cluster.members(), "every process to be gone")


def test_redeploy_replaces_every_worker_with_a_new_program(cluster):
    program = shutil.copy(cluster.program, cluster.directory / "next-halvard")
    generator = start_traffic(cluster)
    refused = cluster.run("redeploy", cluster.name, "--program", cluster.config, check=False)
    assert "is not a program" in refused.stderr

    cluster.run("redeploy", cluster.name, "--program", program)
    node = cluster.process("node")
    cluster.signal(node, signal.SIGKILL)
    await_replacement(cluster, node)
    await_health(cluster)
    workers = pids(cluster, "worker").values()
    assert {psutil.Process(pid).exe() for pid in workers} == {str(program)}
    assert_exact(cluster, generator)


def test_nodes_are_drained_and_added_and_an_instrument_is_added(cluster):
    generator = start_traffic(cluster)
    cluster.run("drain", cluster.name, "node-00")
    cluster.signal(cluster.process("node", state="draining"), signal.SIGKILL)
    assert cluster.process("node", state="draining")["name"] == "node-00"
    assert "frames would stop" in cluster.run("drain", cluster.name, "node-01", check=False).stderr
    cluster.run("drain", cluster.name, "node-00", "--undo")

    storage = pids(cluster, "log") | pids(cluster, "etcd")
    text = cluster.config.read_text().replace(
        PROCESSES, PROCESSES.replace("nodes = 2", "nodes = 4")
    )
    cluster.config.write_text(text)
    cluster.run("reload")
    wait_for(lambda: len(cluster.status("worker", state="running")) == 4, "the workers to rejoin")
    assert len({worker["node"] for worker in cluster.status("worker")}) == 4

    own = {key: pid for key, pid in pids(cluster).items() if key[0] == cluster.name}
    storage |= pids(cluster, "archiver")
    other = text[text.index("[[instrument]]") :].replace('name = "small"', 'name = "other"')
    cluster.config.write_text(text + other.replace("nodes = 4", "nodes = 2"))
    cluster.run("reload")
    cluster.generate(0.5, name="other")
    cluster.run("recount", "other", "--run", 1)
    assert (own | storage).items() <= pids(cluster).items()

    cluster.config.write_text(text + "nonsense = 1\n")
    assert "unknown key 'nonsense'" in cluster.run("reload", check=False).stderr
    cluster.config.write_text(text)
    cluster.run("reload")
    count = len(cluster.status()) + 1
    wait_for(lambda: len(cluster.members()) == count, "the other instrument's processes to end")
    assert_exact(cluster, generator)


def test_workers_are_added_and_removed_in_a_run_and_all_of_them_fold(cluster):
    generator = start_traffic(cluster)
    text = cluster.config.read_text()

    def folding():
        workers = cluster.status("worker", metrics=True)
        return [one.get("metrics", {}).get("folded_events_total", 0) > 5000 for one in workers]

    for count in (12, 6):
        cluster.config.write_text(text.replace("workers = 4", f"workers = {count}"))
        cluster.run("reload")
        wait_for(lambda count=count: folding() == [True] * count, f"{count} workers to fold")
        await_health(cluster)
    assert_exact(cluster, generator)


ONE_BANK = """
[[instrument]]
name = "x"
pulse_hz = 60
stand_in = false
processes = { workers = 4, nodes = 2 }
bank = [{ name = "a", width = 256, height = 256, first_id = 1 }]
histogram = [{ name = "image" }]
"""


def test_workers_that_are_added_while_one_is_paused_fold_each_event_once(start_cluster):
    cluster = start_cluster(text=ONE_BANK)
    generator = cluster.start_generator(600, rate="480k")
    wait_for(generator.ledger, "the first acknowledged pulse")

    def lacks_the_worker():
        return any("worker-003" in one["missing"] for one in cluster.frames())

    def progress():
        workers = cluster.status("worker", metrics=True)
        folded = sum(one.get("metrics", {}).get("folded_events_total", 0) for one in workers)
        return folded, cluster.api("runs/1")["exposure"]["events"]

    def folds_once():
        folded, counted = progress()
        wait_for(lambda: progress()[1] > counted + 1_000_000, "more events")
        now = progress()
        return 0 < now[0] - folded < 1.2 * (now[1] - counted)

    wait_for(lambda: progress()[1], "the run's first events")
    with cluster.paused(cluster.process("worker", name="worker-003")):
        wait_for(lacks_the_worker, "a partly counted window")
        cluster.config.write_text(cluster.config.read_text().replace("workers = 4", "workers = 8"))
        cluster.run("reload")
    await_health(cluster)
    wait_for(folds_once, "each event to be folded once")
    assert_exact(cluster, generator)


def test_etcd_members_that_return_with_old_or_empty_disks_lose_nothing(cluster):
    def restart_with(name, disk):
        member = cluster.process("etcd", name=name)
        with cluster.paused({"pid": cluster.up.pid}):
            cluster.signal(member, signal.SIGKILL)
            wait_for(lambda: cluster.status(name=name, state="dead"), "the member to die")
            shutil.rmtree(cluster.data / name)
            if disk:
                shutil.copytree(disk, cluster.data / name)
        await_replacement(cluster, member)
        assert "joining as a new member" in (cluster.data / "logs" / f"{name}.log").read_text()

    with cluster.paused(cluster.process("etcd", name="etcd-0")):
        old = shutil.copytree(cluster.data / "etcd-0", cluster.directory / "old")
    cluster.run("token", "create", "witness", "--watch", "*")
    restart_with("etcd-0", old)
    restart_with("etcd-1", None)
    # Only the two that came back are left to remember it.
    with cluster.paused(cluster.process("etcd", name="etcd-2")):
        assert "witness" in cluster.run("token", "list").stdout

    cluster.kill_everything()
    shutil.rmtree(cluster.data / "etcd-2")
    cluster.start()
    assert "witness" in cluster.run("token", "list").stdout


def test_the_shells_settings_for_etcd_are_ignored(start_cluster, tmp_path):
    cluster = start_cluster(env={"ETCD_DATA_DIR": str(tmp_path / "other"), "ETCD_NAME": "other"})
    cluster.check_run(1, cluster.generate(0.2))
    assert not (tmp_path / "other").exists()
