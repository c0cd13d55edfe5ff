"""A cluster with more gateways than an instrument's own two."""

import asyncio
import itertools

import halvard
import numpy as np
from harness.program import PATIENCE, wait_for
from harness.viewer import take, viewer


def test_other_gateways_read_no_bins_until_they_are_asked_for_a_picture(start_cluster):
    cluster = start_cluster(edit={"[[instrument]]": "[cluster]\ngateways = 4\n[[instrument]]"})
    cluster.start_generator(3600)
    instrument = halvard.connect("small", cluster.client_file, patience=PATIENCE)
    assert instrument.description["gateways"] == cluster.client["gateways"]
    *_, window = itertools.islice(instrument.windows(timeout=PATIENCE), 3)

    def holding_bins():
        return [
            any(part["metrics"].get("gateway_window_bytes") for part in gateway["parts"])
            for gateway in instrument._get("/health")["processes"]
            if gateway["role"] == "gateway"
        ]

    async def picture_at(gateway):
        view = {"histogram": "image", "sum": f"pulses:{window.first_pulse}-{window.last_pulse}"}
        async with viewer(cluster, [view], gateway=gateway) as socket:
            (picture,) = await take(socket, "picture")
        return np.frombuffer(picture["cells"], f"<u{int(picture['dtype'][1:]) // 8}")

    wait_for(lambda: holding_bins() == [True, True, False, False], "only two to have bins")
    own = asyncio.run(picture_at(0))
    assert own.sum() > 0
    assert np.array_equal(asyncio.run(picture_at(3)), own)
    wait_for(lambda: holding_bins()[3], "the gateway that was asked to have bins")

    with cluster.paused(*cluster.status("gateway")[:2]):
        later = next(instrument.windows("image", after=window.seq, timeout=PATIENCE))
        assert later["image"].counts.sum() > 0
