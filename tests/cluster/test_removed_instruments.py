"""The events that only the log has when their instrument leaves the facility file."""

import time

from harness import wait_for
from harness.open_bugs import expect, open_bug


def log_holds_no_pieces(cluster):
    logs = cluster.status("log", metrics=True)
    return all(one.get("metrics", {}).get("pieces_held_stripes") == 0 for one in logs)


def wait_for_pieces_to_leave_the_log(cluster):
    wait_for(lambda: log_holds_no_pieces(cluster), "the pieces to leave the log")


def remove_a_guest_that_is_not_archived(cluster):
    """Returns the facility file with the guest, and without."""
    without = cluster.config.read_text()
    with_guest = without + without[without.index("[[instrument]]") :].replace('"small"', '"guest"')
    cluster.config.write_text(with_guest)
    cluster.run("reload")
    cluster.wait_for_health()
    with cluster.paused(*cluster.status("archiver")):
        # Small batches would be saved in the source's stream, not as pieces.
        cluster.generate(1, name="guest", rate="1M")
        cluster.kill_everything()
    cluster.config.write_text(without)
    cluster.start()
    wait_for(lambda: len(cluster.status("log", state="running")) == 3, "the log nodes")
    return with_guest, without


def test_the_status_is_not_clean_while_only_the_log_has_a_removed_instruments_events(cluster):
    with_guest, without = remove_a_guest_that_is_not_archived(cluster)
    wait_for(lambda: "the last events of guest" in cluster.run("status").stdout, "the problem")

    cluster.config.write_text(with_guest)
    cluster.run("reload")
    cluster.wait_for_health()
    wait_for_pieces_to_leave_the_log(cluster)
    cluster.run("recount", "guest", "--run", 1)
    cluster.config.write_text(without)
    cluster.run("reload")
    cluster.wait_for_health()


@open_bug("removed-instrument-loses-its-last-events")
def test_a_removed_instruments_last_events_are_archived(cluster):
    remove_a_guest_that_is_not_archived(cluster)
    wait_for(lambda: len(cluster.status("archiver", state="running")) == 3, "the archivers")
    deadline = time.monotonic() + 15
    while not log_holds_no_pieces(cluster):
        expect(time.monotonic() < deadline, "its events are still in the log alone")
        time.sleep(0.5)
