"""A run whose beam differs between its ends is exported, and played again."""

import os

import h5py
import numpy as np
import pytest
from harness.exported_events import as_stamped
from harness.with_scipp import run_with_scipp
from test_slices import open_lab

DOUBT_OF_SUM = """
import halvard
one, two = (halvard.connect("x").histogram("image", run=run) for run in (1, 2))
print((one.to_scipp_group(context=False) + two.to_scipp_group(context=False))["beam_doubt"].value)
"""


def test_a_run_whose_last_pulse_is_vetoed_replays_with_its_doubt(start_cluster, tmp_path):
    """Its neutrons fly for a period in bank a. Those of b have whole times, and so no lag."""
    with open_lab(start_cluster, "wavelength_start = 3", sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            events = {"a": ([0], [1_000_000]), "b": ([2, 3], [17_666_667] * 2)}
            lab.play(pulse, events, veto=int(pulse == 679))
    lab.finish()
    lab.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    lab.cluster.run("replay", tmp_path / "run.nxs", "--instrument", "x", "--run", "--fast")
    lab.finish(2)
    for run in (1, 2):
        found = lab.view.histogram("image", run=run)
        assert found.normalised() == pytest.approx([60 / 59, 0, 1, 1])
        assert found.exposure.beam_doubt == pytest.approx(1 / 59)
    if "HALVARD_CONDA_PYTHON" in os.environ:
        assert float(run_with_scipp(lab.cluster, DOUBT_OF_SUM)) == pytest.approx(2 / 59)


def list_by_stamps(entry):
    """As earlier releases did: each event under the last declared pulse up to its stamp."""
    declared = entry["DASlogs/pulse_id/value"][()].astype(int)
    for path in [rows.attrs["events"] for rows in entry["moved_events"].values()]:
        stamps, times = as_stamped(entry, entry[path])
        order = np.argsort(stamps, kind="stable")
        listed = np.searchsorted(declared, stamps, "right") - 1
        times += np.round((stamps - declared[listed]) * 1e9 / 60).astype(int)
        entry[path]["event_time_offset"][:] = times[order]
        entry[path]["event_index"][:] = np.searchsorted(listed[order], np.arange(len(declared)))
        if "event_id" in entry[path]:
            entry[path]["event_id"][:] = entry[path]["event_id"][()][order]
    del entry["moved_events"]


@pytest.mark.parametrize("is_older", [False, True])
def test_a_replay_keeps_losses_that_end_or_begin_at_a_skipped_id(start_cluster, tmp_path, is_older):
    """Timing skips 651 and 661. Two sources lose the pulse before the one, and the other itself."""
    keys = """wavelength_start = 3
    histogram = [{ name = "tof", axis = "tof", range = [0, 40000], bins = 40 }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            if pulse not in (651, 661):
                lab.sources["timing"].send_pulse(pulse, round(1.7e18) + pulse * 16_666_667, 1)
            for name, ids in ("a", [0]), ("b", [2]), ("m", None):
                if pulse in (650, 661) and name != "b":
                    lab.sources[name].declare_loss(pulse, pulse)
                lab.sources[name].send_events(pulse, ids, [1_000_000], last=True)
    lab.finish()
    lab.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    if is_older:
        with h5py.File(tmp_path / "run.nxs", "r+") as root:
            list_by_stamps(root["entry"])
    lab.cluster.run("replay", tmp_path / "run.nxs", "--instrument", "x", "--run", "--fast")
    lab.finish(2)
    for run in (1, 2):
        sources = lab.view.run(run).sources
        found = [(sources[name].counts, sources[name].not_live) for name in "abm"]
        assert found == [(56, 2), (58, 0), (56, 2)]
    first, again = (lab.view.histogram("tof", run=run) for run in (1, 2))
    assert first.counts.tolist() == again.counts.tolist()
