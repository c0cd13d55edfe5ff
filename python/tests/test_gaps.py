"""A bank that is live for only part of a run, and pulse IDs and frames that begin again."""

import itertools
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import halvard
import numpy as np
import pytest
from harness import wait_for
from harness.program import PATIENCE, PROGRAM
from harness.with_scipp import run_with_scipp

FACILITY = """
[[instrument]]
name = "gappy"
pulse_hz = 10
window_pulses = 2
processes = { workers = 2, nodes = 1, mergers = 0 }
bank = [
  { name = "whole", width = 2, height = 1, first_id = 1 },
  { name = "brief", width = 1, height = 1, first_id = 11 },
  { name = "dead", width = 1, height = 1, first_id = 21 },
]
monitor = [{ name = "beam", flight_path = 9 }]
histogram = [
  { name = "image" },
  { name = "banks", axis = "tof", range = [0, 1000], bins = 1, groups_per_bank = 1 },
  { name = "all", axis = "tof", range = [0, 1000], bins = 1 },
]
"""


def play_run(cluster, first):
    """20 pulses of 0.5 uAh, each with 4 events in the monitor and 10 in a pixel of each live bank.

    `brief` loses the last 15 of them, and `dead` never joins.
    """
    instrument = halvard.connect("gappy", cluster.client_file, patience=PATIENCE)
    timing, whole, brief, beam = sources = [
        halvard.Source("gappy", name, cluster.client_file, program=PROGRAM)
        for name in ("timing", "whole", "brief", "beam")
    ]
    run = instrument.start_run(seconds=2, at=first)
    for pulse in range(first, first + 20):
        timing.send_pulse(pulse, None, 0.5)
        timing.flush()
        whole.send_events(pulse, [1] * 10 + [99], [5] * 11, True)
        beam.send_events(pulse, None, [5] * 4, True)
        if pulse < first + 5:
            brief.send_events(pulse, [11] * 10, [5] * 10, True)
    brief.declare_loss(first + 5, first + 19)
    brief.close_through(first + 19)
    for source in sources:
        source.sign_off()
    return instrument.wait_for_run(run, PATIENCE)


def next_pulse(instrument):
    return instrument.runs(limit=1)[0].last_pulse + 1


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster(text=FACILITY)
    play_run(cluster, 100)
    return cluster


@pytest.fixture
def gappy(cluster):
    return halvard.connect("gappy", cluster.client_file, patience=PATIENCE)


def test_a_run_and_its_frames_say_what_each_source_was_live_for(gappy):
    run = gappy.run(1)
    live = {name: (one.pulses, one.charge_uah) for name, one in run.sources.items()}
    assert live == {"whole": (20, 10), "brief": (5, 2.5), "dead": (0, 0), "beam": (20, 10)}
    assert (run.sources["whole"].unknown, run.exposure.counts) == (20, 250)
    assert [(g["first_pulse"], g["last_pulse"]) for g in run.gaps if g["source"] == "brief"] == [
        (105, 119)
    ]
    windows = itertools.islice(gappy.windows(after=0, timeout=PATIENCE), 10)
    assert ["brief" in window.absent for window in windows] == [False] * 2 + [True] * 8


def test_each_bank_is_divided_by_what_it_was_live_for(gappy):
    image, banks, summed = (gappy.histogram(name, run=1) for name in ("image", "banks", "all"))
    np.testing.assert_allclose(image.normalised(), [20, 0, 20, np.nan])
    np.testing.assert_allclose(banks.normalised(), [[20], [20], [np.nan]])
    np.testing.assert_allclose(banks.normalised("beam"), [[2.5], [2.5], [np.nan]])
    assert summed.counts.tolist() == [[250]]
    with pytest.raises(halvard.HalvardError, match=r"'all' cannot .*whole for 20, brief for 5"):
        summed.normalised()
    while_two_lived = gappy.histogram("all", pulses=(100, 103))
    assert while_two_lived.counts.tolist() == [[80]]
    with pytest.raises(halvard.HalvardError, match="whole for 4, brief for 4, dead for 0"):
        while_two_lived.normalised()


def test_a_sum_of_banks_that_were_equally_live_is_normalised(stepped):
    stepped.instrument.set_histogram("all", halvard.Axis("tof", 0, 1000, 1))
    run = stepped.count(12)
    np.testing.assert_allclose(stepped.instrument.histogram("all", run=run.id).normalised(), [[10]])


SCIPP = """
import json, halvard
gappy = halvard.connect("gappy")
image, banks = (gappy.histogram(name, run=1) for name in ("image", "banks"))
arrays = [image.to_scipp(), image.to_scipp("brief"), banks.to_scipp()]
print(json.dumps([(one / one.coords["proton_charge"]).values.ravel().tolist() for one in arrays]))
"""


def test_scipp_gets_the_charge_of_each_bank(cluster):
    image, brief, banks = json.loads(run_with_scipp(cluster, SCIPP))
    np.testing.assert_allclose(image + brief + banks, [20, 0, 20, np.nan, 20, 20, 20, np.nan])


ADDED = """
import json, operator, halvard, scipp
one = halvard.connect("gappy").histogram("image", run=1).to_scipp("whole")
made = {}
print(json.dumps([(each.sum().value / one.sum().value, "proton_charge" in each.coords)
                  for each in made]))
"""


def test_added_runs_do_not_keep_one_runs_exposure(cluster):
    sums = """[one + one, operator.iadd(one.copy(), one), one.sum("x") + one.sum("x"),
               one["y", 0] + one["y", 0], scipp.sum(one) + one.sum(),
               operator.iadd(one.copy()["y", 0], one["y", 0]), 3 * one - one]"""
    said = json.loads(run_with_scipp(cluster, ADDED.format(sums)))
    assert said == [[2, False]] * 6 + [[2, True]]


SLICED = """
import json, halvard, scipp
ours = halvard.connect("gappy").histogram("image", run=1).to_scipp("whole")
def outcome(array, change):
    try:
        exec(change)
    except scipp.DataArrayError:
        return "refused"
    return array.sum().value / ours.sum().value
plain = scipp.DataArray(ours.data, coords=ours.coords)
print(json.dumps([[outcome(array.copy(), change) for array in (ours, plain)] for change in {}]))
"""


def test_a_change_to_a_slice_in_scipp_takes_effect_or_is_refused(cluster):
    changes = [
        'array["y", 0].data = 2 * array["y", 0].data',
        'array["y", 0].masks["all"] = scipp.scalar(True)',
        'array["y", 0].coords["angle"] = scipp.scalar(1)',
        'array["y", 0] = 2 * array["y", 0]',
        'array["y", 0] += array["y", 0]',
        'row = array["y", 0]; row += row',
    ]
    said = json.loads(run_with_scipp(cluster, SLICED.format(changes)))
    assert said == [["refused"] * 2] * 3 + [[2, 2]] * 3


def test_runs_that_scipps_functions_add_do_not_keep_one_runs_exposure(cluster):
    sums = """[scipp.reduce([one, one]).sum(), scipp.add(one, one),
               scipp.concat([one, one], "run").sum("run"), scipp.sum(one) + scipp.sum(one)]"""
    assert json.loads(run_with_scipp(cluster, ADDED.format(sums))) == [[2, False]] * 4


def test_rebuilt_arrays_do_not_keep_one_runs_exposure(cluster):
    rebuilt = "scipp.DataArray(one.data, coords=dict(one.coords))"
    said = json.loads(run_with_scipp(cluster, ADDED.format(f"[{rebuilt} + {rebuilt}]")))
    assert said == [[2, False]]


COPIED = """
import json, tempfile, halvard, scipp
one = halvard.connect("gappy").histogram("image", run=1).to_scipp("whole")
def loaded(save):
    with tempfile.NamedTemporaryFile() as file:
        save(file.name)
        return scipp.io.load_hdf5(file.name)
ways = [lambda one: loaded(one.save_hdf5),
        lambda one: loaded(lambda file: scipp.io.save_hdf5(one, file)),
        lambda one: loaded(scipp.DataGroup(one=one).save_hdf5)["one"],
        lambda one: scipp.DataArray(one.data, coords=one.coords),
        lambda one: scipp.DataArray(one.data, coords=one.coords.copy())]
print(json.dumps([(way(one).coords["original_proton_charge"].value.value,
                   sorted((way(one) + way(2 * one)).coords)) for way in ways]))
"""


def test_a_saved_array_has_its_exposure_and_a_sum_of_them_has_none(cluster):
    assert json.loads(run_with_scipp(cluster, COPIED)) == [[10, ["detector_number", "x", "y"]]] * 5


RESTATED = """
import json, halvard
one = halvard.connect("gappy").histogram("image", run=1).to_scipp("whole")
names = list(one.coords)
one.coords.update(one.coords)
print(json.dumps([(list(each.coords) == names, each.coords["proton_charge"].value)
                  for each in (one, one.assign_coords(one.coords))]))
"""


def test_an_array_that_is_given_its_own_coordinates_stays_the_same(cluster):
    assert json.loads(run_with_scipp(cluster, RESTATED)) == [[True, 10]] * 2


GROUPS = """
import json, halvard, scipp
one = halvard.connect("gappy").histogram("banks", run=1).to_scipp_group()
sums = [one, one + one, scipp.add(one, one), scipp.reduce([one, one]).sum()]
print(json.dumps([(each["counts"] / each["proton_charge"]).values[:, 0].tolist() for each in sums]))
"""


def test_added_groups_have_the_exposure_of_all_their_runs(cluster):
    np.testing.assert_allclose(json.loads(run_with_scipp(cluster, GROUPS)), [[20, 20, np.nan]] * 4)


def test_a_client_carries_on_after_a_restore_and_says_so(cluster, gappy, tmp_path, caplog):
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.data, tmp_path / "copy"], check=True)
    cluster.start()
    windows = gappy.windows(timeout=PATIENCE)
    play_run(cluster, 120)
    play_run(cluster, 140)
    assert [window.run for window in itertools.islice(windows, 20)] == [2] * 10 + [3] * 10
    assert [run.id for run in gappy.runs(limit=1, before=3)] == [2]

    cluster.stop()
    shutil.rmtree(cluster.data)
    shutil.move(tmp_path / "copy", cluster.data)
    cluster.start()
    assert gappy.histogram("image").run == 1
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(next, windows)
        wait_for(lambda: "restored from a copy" in caplog.text, "the warning")
        play_run(cluster, 120)
        assert (waiting.result().first_pulse, waiting.result().run) == (120, 2)


def test_a_restore_is_noticed_though_the_new_history_is_longer(cluster, gappy, tmp_path, caplog):
    cluster.stop()
    subprocess.run(["cp", "-a", cluster.data, tmp_path / "copy"], check=True)
    cluster.start()
    windows = gappy.windows(timeout=PATIENCE)
    play_run(cluster, next_pulse(gappy))
    last = list(itertools.islice(windows, 10))[-1]

    cluster.stop()
    shutil.rmtree(cluster.data)
    shutil.move(tmp_path / "copy", cluster.data)
    cluster.start()
    # These pulses tell its windows from those that were undone.
    first = next_pulse(gappy) + 40
    play_run(cluster, first)
    for _ in range(3):
        play_run(cluster, next_pulse(gappy))
    assert cluster.api("frames", last=0)["seq"] > last.seq
    assert next(window for window in windows if window.pulses).first_pulse == first
    assert "restored from a copy" in caplog.text


def test_windows_go_on_when_pulse_ids_begin_again(cluster, gappy):
    windows = gappy.windows("image", timeout=PATIENCE)
    first = next_pulse(gappy)
    old = play_run(cluster, first)
    gappy.restart_timing()
    new = play_run(cluster, 100)
    seen = [(w.era, w.first_pulse, w["image"].run) for w in itertools.islice(windows, 20)]
    assert seen[:10] == [(0, pulse, old.id) for pulse in range(first, first + 20, 2)]
    assert seen[10:] == [(1, pulse, new.id) for pulse in range(100, 120, 2)]
    assert gappy.histogram("image", pulses=(100, 101), era=0).run == 1


def test_a_runs_first_binning_stays_within_reach(cluster, gappy):
    (first,) = [one["id"] for one in gappy.state()["histograms"] if one["name"] == "all"]
    begin = next_pulse(gappy)
    gappy.set_histogram("all", halvard.Axis("tof", 0, 1000, 2), at=begin + 4)
    run = play_run(cluster, begin)
    assert gappy.histogram("all", run=run.id, binning=first).counts.tolist() == [[80]]
    text = cluster.run("histogram", "csv", "gappy", "all", "--binning", first).stdout
    assert text.splitlines()[1].startswith("0,0,1000,80,")


def test_starting_a_run_names_the_absent_sources(cluster, gappy, caplog):
    run = play_run(cluster, next_pulse(gappy))
    assert caplog.messages == [f"run {run.id} starts without dead"]
