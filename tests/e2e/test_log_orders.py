"""`halvard log`, with real processes."""

import signal

from harness import wait_for


def test_an_operator_gives_up_the_node_that_a_recovery_waits_for(cluster):
    ledger = cluster.generate(1)
    cluster.check_run(1, ledger)
    cluster.wait_for_health()
    frames = f"{cluster.name}/frames"
    assert f"{frames}: open" in cluster.run("log", "list").stdout
    refused = cluster.run("log", "give-up", "log-0", "--reason", "early", check=False)
    assert refused.returncode != 0
    assert "no recovery is waiting for log-0" in refused.stderr

    # The roots are frozen first, so that neither can move the stream to the restarted nodes.
    lost, *others = cluster.status("log")
    roots = cluster.status("root")
    for root in roots:
        cluster.signal(root, signal.SIGSTOP)
    with cluster.paused(lost):
        for process in others + roots:
            cluster.signal(process, signal.SIGKILL)
            cluster.wait_for_death(process)

        def problems():
            return " ".join(text for root in cluster.status("root") for text in root["problems"])

        wait_for(lambda: "halvard log give-up" in problems(), "a root to ask for an order")
        assert f"{frames}: recovering" in cluster.run("log", "list").stdout
        cluster.run("log", "give-up", lost["name"], "--reason", "fire; $(sale)", "--stream", frames)
        listing = wait_for(
            lambda: f"{frames}: open" in (text := cluster.run("log", "list").stdout) and text,
            "the frame stream to open",
        )
        assert f"gave up {lost['name']}" in listing
        assert "fire; $(sale)" in listing
    cluster.check_run(2, cluster.generate(1))
    cluster.check_run(1, ledger)
