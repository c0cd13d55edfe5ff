"""Under a band a skipped ID has events that count, so its loss matters though it has no charge."""

import h5py
from test_slices import open_lab

SKIPPED = {630, *range(642, 648)}


def test_a_recount_and_an_export_leave_out_what_the_run_did(start_cluster, tmp_path):
    with open_lab(start_cluster, "wavelength_start = 14", sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            if pulse in SKIPPED:
                lab.sources["a"].declare_loss(pulse, pulse)
                lab.sources["a"].send_events(pulse, [0], [1_000_000], last=True)
            else:
                lab.play(pulse, {"a": ([0], [1_000_000])})
    lab.finish()
    # These neutrons fly for three periods, and one that a skipped ID made is undeclared.
    counted = 60 - len(SKIPPED | {pulse + 3 for pulse in SKIPPED})
    assert lab.view.histogram("image", run=1).counts.sum() == counted
    lab.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        assert len(root["entry/a_events/event_id"]) == counted
        assert len(root["entry/undeclared_events/a/event_id"]) == len(SKIPPED)
