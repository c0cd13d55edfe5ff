"""A producer that is listed, and so taken to number its messages, but does not."""

from .producer_rig import END, FIRST, LISTED, Rig


def test_a_listed_producer_with_constant_ids_loses_no_events(cluster, kafka):
    rig = Rig(cluster, kafka)

    def twice(pulse):
        for tof_ns in (5_000_000, 6_000_000):
            rig.events("bank1", pulse, number=0, tof_ns=tof_ns)

    rig.play(twice, ("bank2", "monitor"))
    assert rig.run(LISTED)["sources"]["bank1"]["events"] == 2 * (END - FIRST)
