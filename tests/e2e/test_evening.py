"""Old entries are handed on to other hosts' archives, and are still found and counted there."""

import pytest
from harness import wait_for
from harness.site import site_of

pytestmark = pytest.mark.needs(cores=3)


def test_runs_that_were_handed_on_are_recounted_after_a_host_is_lost_and_can_be_deleted(
    start_cluster,
):
    keys = "archive_term_entries = 64\narchive_limit_gb = 1\nreplace_after_s = 0\n"
    with site_of(start_cluster, 7, keys) as site:
        cluster = site.cluster

        def of_archivers(name):
            shown = cluster.status(metrics=True)
            return [one["metrics"][name] for one in shown if name in one["metrics"]]

        def is_even():
            used = of_archivers("archive_used_bytes")
            handed = sum(of_archivers("archive_handed_on_entries_total"))
            return handed > 0 and max(used) < 1.25 * sum(used) / len(used)

        ledgers = [cluster.generate(seconds, rate="2M", seed=seconds) for seconds in (1, 8)]
        wait_for(is_even, "even archives")
        cluster.run("archive", "delete", "small", "--run=1", "--yes")

        site.kill(site.hosts[-1])
        repaired = sum(of_archivers("archive_repaired_entries_total"))
        check = ("archive", "check", "small")
        wait_for(lambda: cluster.run(*check, check=False).returncode == 0, "two copies")
        assert sum(of_archivers("archive_repaired_entries_total")) > repaired
        events = sum(line["events"] for line in ledgers[1])
        assert cluster.audited_run(2)["exposure"]["events"] == events
        cluster.run("recount", "small", "--run=2")
