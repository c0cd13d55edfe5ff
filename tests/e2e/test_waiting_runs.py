"""Runs that wait for a silent source."""

from harness import wait_for
from harness.by_hand import EVENTS_PER_PULSE, ByHand


def test_runs_go_on_while_earlier_ones_show_their_counts_and_say_for_whom_they_wait(cluster):
    with ByHand(cluster, "monitor") as beam:
        small = beam.small
        beam.play(60)
        for first in (660, 720, 780):
            run = small.start_run(at=first)
            beam.declare(first, first + 30)
            assert not small.run(run).waiting_for
            cluster.run("run", "stop", "small", "--no-wait", "--at", first + 60)
            beam.declare(first + 30, first + 60)
            beam.count(first, first + 60)

        def waits_with_its_counts(run):
            return (run.waiting_for, run.exposure.events) == (["monitor"], 60 * EVENTS_PER_PULSE)

        for run in (1, 2, 3):
            wait_for(lambda run=run: waits_with_its_counts(small.run(run)), f"run {run} to wait")
        assert small.state()["run"]["waiting_for"] == ["monitor"]
        assert cluster.run("run", "list", "small").stdout.count("(waits for monitor)") == 3

        beam.sources["monitor"].close_through(839)
        wait_for(lambda: small.run(3).state == "finished", "the last run to finish")
        assert not any(small.run(run).waiting_for for run in (1, 2, 3))


def test_a_run_that_waits_for_workers_names_them_and_not_their_sources(cluster):
    with ByHand(cluster, "monitor") as beam:
        small = beam.small
        beam.play(60)
        run = small.start_run(at=660)
        beam.play(30)
        workers = cluster.status("worker")
        with cluster.paused(*workers):
            cluster.run("run", "stop", "small", "--no-wait", "--at", 720)
            beam.declare(690, 720)
            beam.count(690, 720)
            beam.sources["monitor"].close_through(719)

            def names_only_workers():
                names = small.run(run).waiting_for
                return names and all(name.startswith("worker-") for name in names)

            wait_for(names_only_workers, "the run to name its workers")
            assert "(waits for worker-" in cluster.run("run", "list", "small").stdout
        wait_for(lambda: small.run(run).state == "finished", "the run to finish")
        assert small.run(run).exposure.events == 60 * EVENTS_PER_PULSE
