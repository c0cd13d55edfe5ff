"""The harness's faults are as hard as they claim."""

from harness.site import site_of


def test_a_fault_of_a_host_strikes_every_process_of_it_and_no_other(start_cluster):
    with site_of(start_cluster, 3, "") as site:
        everyone = site.cluster.roll_call()
        for host in site.hosts:
            own = {one["pid"] for one in everyone if one["host"] == host}
            others = {one["pid"] for one in everyone} - own
            struck = {process.pid for process in site.processes_on(host)}
            assert own <= struck
            assert others.isdisjoint(struck)
