"""What a detector engineer sees of a source, and masks by bank."""

import json
import re

import numpy as np
from halvard.source import Source
from harness import wait_for


def test_sources_that_are_early_late_or_miscabled_show_it(cluster):
    def connect(name):
        return Source(
            "small", name, cluster=cluster.client_file, program=cluster.program, follow_timing=False
        )

    timing = cluster.start_generator(600, "--sources", "timing", "--first-pulse", 5000, run=False)
    sent = {}

    def send_and_list():
        now = timing.ledger()[-1]["pulse"]
        for source, ahead, pixels in ((early, 120, [1, 2, 3, 9000]), (late, -120, [10001] * 4)):
            first = sent.setdefault(ahead, max(now + ahead, source.standing.closed))
            for pulse in range(first, now + ahead + 1):
                tofs = np.full(4, 1000, np.int32)
                source.send_events(pulse, np.array(pixels, np.uint32), tofs, last=True)
                sent[ahead] = pulse + 1
        listed = json.loads(cluster.run("source", "list", "small", "--json").stdout)["sources"]
        return {source["name"]: source for source in listed}

    def shown():
        found = send_and_list()
        one, two = found["bank1"], found["bank2"]
        return (
            0 < (one["offset_pulses"] or 0) < 180
            and (two["offset_pulses"] or 0) < -60
            and (one["unknown_ratio"], two["unknown_ratio"]) == (0.25, 0)
            and found["monitor"]["state"] == "absent"
        )

    wait_for(timing.ledger, "timing to run")
    with connect("bank1") as early, connect("bank2") as late:
        wait_for(shown, "the offsets and the unknown ids")
        # Each is a survey of its own, which the root may be too slow for.
        wait_for(lambda: "25%  bank1" in cluster.run("source", "list", "small").stdout, "the table")
        ratio = (
            rb'(?m)^halvard_source_unknown_ratio{instrument="small",role="root".*"bank1"} 0\.25$'
        )
        wait_for(lambda: re.search(ratio, cluster.fetch("/metrics")), "the metric")

    cluster.run("mask", "set", "small", "bank2", "17")
    assert cluster.api("state")["mask"] == [[17, 17], [10001, 18192]]
    assert "bank2" in cluster.run("mask", "set", "small", "bamk2", check=False).stderr
