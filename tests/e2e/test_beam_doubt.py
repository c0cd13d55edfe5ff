"""Under a band, a rate is within its stated doubt of the truth, or there is none."""

import csv
import signal

import h5py
import halvard
import numpy as np
import pytest
from harness.program import wait_for
from harness.with_scipp import run_with_scipp
from test_slices import open_lab

KEYS = """
wavelength_start = 14
sensor = [{ name = "t", unit = "K" }]
histogram = [
  { name = "tof", axis = "tof", range = [30000, 60000], bins = 3 },
  { name = "time", axes = [{ quantity = "run_time", range = [0, 5], bins = 10 }, { quantity = "tof", range = [30000, 60000], bins = 3 }] },
  { name = "heat", axes = [{ sensor = "t", range = [0, 10], bins = 10 }, { quantity = "tof", range = [30000, 60000], bins = 3 }] },
]
"""  # noqa: E501
BEGIN, END = 630, 930
# By lag, a time that falls in each bin. The first counts from the pulse before the latest.
ARRIVALS_NS = {1: 28_000_000, 2: 5_000_000, 3: 1_000_000}


@pytest.fixture(scope="module")
def tripping(start_shared_cluster):
    """Each unit of charge makes a neutron of each lag. The beam wavers, trips and ramps."""
    random = np.random.default_rng(5)
    charge = random.integers(18, 23, 960)
    charge[685:735], charge[806:812] = 0, np.arange(0, 18, 3)
    vetoed = np.isin(np.arange(960), [628, 779, 868, 869, 928])
    with open_lab(start_shared_cluster, KEYS) as lab:
        lab.view.start_run(at=BEGIN, seconds=(END - BEGIN) / 60)
        for pulse in range(600, 960):
            if pulse == 811:
                lab.flush()
                for victim in lab.cluster.status("ingest"):
                    lab.cluster.signal(victim, signal.SIGKILL)
            times = [ns for lag, ns in ARRIVALS_NS.items() for _ in range(charge[pulse - lag])]
            lab.play(
                pulse, {"a": ([0] * len(times), times)}, int(charge[pulse]), int(vetoed[pulse])
            )
            lab.read(pulse, t=(pulse - BEGIN) // 30)
    lab.finish()
    lab.beam = charge * ~vetoed
    return lab


def doubt_of(beam, begin, end):
    own = beam[begin:end].sum()
    off = max(abs(beam[begin - lag : end - lag].sum() - own) for lag in ARRIVALS_NS)
    return off / own if own else 0


@pytest.mark.parametrize("name", ["time", "heat"])
def test_each_slice_states_its_doubt_and_has_a_rate_within_it_or_none(tripping, name):
    found = tripping.view.histogram(name, run=1)
    doubts = np.array([doubt_of(tripping.beam, at, at + 30) for at in range(BEGIN, END, 30)])
    np.testing.assert_allclose(found.slices.beam_doubt, doubts, atol=1e-9)
    errors = abs(found.normalised() - 1).max(axis=1)
    known = (doubts <= 0.1) & (np.arange(10) != 2)
    assert 4 < known.sum() < 9
    np.testing.assert_array_equal(np.isnan(errors), ~known)
    np.testing.assert_allclose(errors[known], doubts[known], atol=1e-9)


def test_so_does_a_run_in_its_record_its_scan_its_curve_and_its_file(tripping, tmp_path):
    doubt = pytest.approx(doubt_of(tripping.beam, BEGIN, END))
    found = tripping.view.histogram("tof", run=1)
    assert found.exposure.beam_doubt == doubt
    assert abs(found.normalised()[0] - 1).max() == doubt
    assert tripping.view.scan([1])["beam_doubt"][0] == doubt
    curve = tripping.view.curve("tof", run=1)
    relative = curve.errors[0] / curve.values[0]
    assert np.sqrt(relative**2 - 1 / found.counts[0, 0]) == doubt
    tripping.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        assert root["entry/tof_histogram/beam_doubt"][()] == doubt


def test_so_do_its_csv_file_and_its_scipp_array(tripping):
    doubt = doubt_of(tripping.beam, BEGIN, END)
    text = tripping.cluster.run("histogram", "csv", "x", "tof", "--normalise", "charge").stdout
    row = next(csv.DictReader(text.splitlines()))
    relative = float(row["normalised_error"]) / float(row["normalised"])
    assert relative == pytest.approx(np.sqrt(1 / int(row["counts"]) + doubt**2))
    script = """import halvard
print(halvard.connect("x").histogram("tof", run=1).to_scipp().coords["beam_doubt"].value)"""
    assert float(run_with_scipp(tripping.cluster, script)) == pytest.approx(doubt)


def test_pulses_in_which_the_beam_starts_are_refused_a_rate_and_a_filter_has_no_doubt(tripping):
    with pytest.raises(halvard.HalvardError, match="the beam differed"):
        tripping.view.histogram("tof", pulses=(720, 743)).normalised()
    axis = halvard.Axis("tof", 30000, 60000, 3)
    found = tripping.view.reduce("part", run=1, axes=[axis], where={"t": (2.5, 3.5)})
    assert found.exposure.beam_doubt == pytest.approx(0, abs=1e-12)
    assert found.normalised().tolist() == [1, 1, 1]


SKIPPING = """
wavelength_start = 14
pulse_stride = 4
pulse_phase = 1
histogram = [
  { name = "tof", axis = "tof", range = [30000, 110000], bins = 1 },
  { name = "time", axes = [{ quantity = "run_time", range = [0, 1], bins = 10 }, { quantity = "tof", range = [30000, 110000], bins = 1 }] },
]
"""  # noqa: E501


@pytest.mark.parametrize(
    "declared",
    [
        range(600, 900),
        range(601, 900, 4),
    ],
    ids=["all", "in_use"],
)
def test_with_pulse_skipping_the_doubt_goes_by_the_pulses_in_use(start_cluster, declared):
    """A steady beam has a rate of 1. Run 1 loses 4 pulses in use, and run 2 loses 4 others."""
    vetoed = {641, 645, 661, 701, 762, 763, 780, 802}
    with open_lab(start_cluster, SKIPPING, sources=()) as lab:
        lab.view.start_run(at=620, seconds=2)
        for pulse in range(600, 900):
            if pulse == 730:
                lab.flush()
                lab.view.start_run(at=752, seconds=2)
                for victim in lab.cluster.status("ingest"):
                    lab.cluster.signal(victim, signal.SIGKILL)
            lag = 2 if declared.step == 1 else 0
            times = [5_000_000] * (4 // declared.step) * ((pulse - lag) % 4 == 1)
            if pulse in declared:
                lab.play(pulse, {"a": ([0] * len(times), times)}, veto=int(pulse in vetoed))
    for run in (1, 2):
        lab.finish(run)
        found = lab.view.histogram("tof", run=run)
        error = abs(found.counts.sum() / found.exposure.charge_uah - 1)
        assert (error > 0.03) == (declared.step == 1)
        # Other wavelengths have other lags, and a readout may stamp with IDs that timing skips.
        ids = range(found.first_pulse, found.last_pulse + 1)
        made = [sum((n - lag) % 4 == 1 and n - lag not in vetoed for n in ids) for lag in range(7)]
        errors = abs(np.array(made) * 4 / declared.step / found.exposure.charge_uah - 1)
        assert error == pytest.approx(errors[lag], abs=1e-9)
        assert found.exposure.beam_doubt == pytest.approx(errors.max(), abs=1e-9)
    if declared.step == 1:
        # Six pulses have one in use, or two.
        np.testing.assert_allclose(lab.view.histogram("time", run=2).slices.beam_doubt[0], 1 / 3)
        with pytest.raises(halvard.HalvardError, match="normalise"):
            lab.view.histogram("tof", run=1).normalised()


def test_with_pulse_skipping_the_doubt_covers_the_middle_of_the_band(start_cluster):
    """The run's 41 pulses get the neutrons of 11 pulses in use, and the band's ends those of 10."""
    with open_lab(start_cluster, SKIPPING, sources=()) as lab:
        lab.view.start_run(at=620, seconds=41 / 60)
        for pulse in range(600, 690):
            times = [5_000_000] * 4 * ((pulse - 3) % 4 == 1)
            lab.play(pulse, {"a": ([0] * len(times), times)})
    lab.finish()
    found = lab.view.histogram("tof", run=1)
    assert (found.counts.sum(), found.exposure.charge_uah) == (44, 41)
    assert found.exposure.beam_doubt == pytest.approx(3 / 41)


def test_a_reduction_has_the_doubt_of_the_band_that_it_tries_out(start_cluster):
    """The run was taken without a band, and the beam came on with it."""
    with open_lab(start_cluster, "", sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            times = [1_000_000] * (pulse >= 623)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=int(pulse >= 620))
    lab.finish()
    tof, time = halvard.Axis("tof", 50000, 60000, 1), halvard.Axis("run_time", 0, 1, 1)
    trial = {"run": 1, "parts": {"band": {"wavelength_start": 14}}}
    whole = lab.view.reduce("whole", axes=[tof], **trial)
    assert whole.normalised() == pytest.approx(57 / 60)
    assert whole.exposure.beam_doubt == pytest.approx(3 / 60)
    sliced = lab.view.reduce("sliced", axes=[time, tof], **trial)
    assert sliced.slices.beam_doubt == pytest.approx(3 / 60)


def expect_within_doubt(found):
    error, doubt = abs(found.normalised().item() - 1), found.exposure.beam_doubt
    assert error <= doubt + 1e-9, f"the rate is {error:.2%} off, with a doubt of {doubt:.2%}"


def test_the_doubt_covers_a_stamp_that_is_held_past_the_runs_end(start_cluster):
    """Timing skips the ID after the run, so the run's last stamp has two pulses' neutrons."""
    keys = """wavelength_start = 14
histogram = [{ name = "tof", axis = "tof", range = [30000, 60000], bins = 1 }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in [*range(600, 680), *range(681, 690)]:
            times = {679: [5_000_000, 21_666_667], 682: []}.get(pulse, [5_000_000])
            lab.play(pulse, {"a": ([0] * len(times), times)})
    lab.finish()
    expect_within_doubt(lab.view.histogram("tof", run=1))


def times_with_misses(pulse, missed, usual_ns, count):
    """A readout that misses a pulse gives that pulse's arrivals its last stamp."""
    held = [usual_ns + 16_666_667] * count * (pulse + 1 in missed)
    return [usual_ns] * count * (pulse not in missed) + held


@pytest.mark.parametrize("missing", [80, 40], ids=["all_of_it", "half_of_it"])
def test_the_doubt_covers_the_good_pulses_that_a_bank_misses(start_cluster, missing):
    """It misses the pulse between runs 1 and 2, and several within runs 1 and 3."""
    keys = """wavelength_start = 14
histogram = [{ name = "tof", axis = "tof", range = [30000, 60000], bins = 1 }]"""
    missed = {633, 645, 657, 684, 765, 777}
    with open_lab(start_cluster, keys, sources=()) as lab:
        for begin in (624, 684, 744):
            lab.view.start_run(at=begin, seconds=1)
        for pulse in range(600, 810):
            if pulse == 684:
                lab.flush()
                lab.finish()
                for victim in lab.cluster.status("root"):
                    lab.cluster.signal(victim, signal.SIGKILL)
            times = times_with_misses(pulse, missed, 5_000_000, missing)
            times += [5_000_000] * (80 - missing)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=80)
    lab.finish(3)
    for run, off in (1, missing / 4800), (2, -missing / 4800), (3, 0):
        for found in lab.view.histogram("tof", run=run), lab.view.reduce("again", run=run):
            assert found.normalised().sum() == pytest.approx(1 + off)
            assert found.exposure.beam_doubt == pytest.approx(1 / 60 if off else 0)
    with pytest.raises(halvard.HalvardError, match="a readout missed a pulse"):
        lab.view.curve("tof", pulses=(684, 689))
    assert lab.view.histogram("tof", pulses=(690, 695)).exposure.beam_doubt == 0


def test_a_missed_pulses_own_neutrons_leave_the_band_and_count_as_doubt(start_cluster):
    keys = """wavelength_start = 1
histogram = [{ name = "tof", axis = "tof", range = [0, 16000], bins = 1 }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=624, seconds=1)
        for pulse in range(600, 690):
            times = times_with_misses(pulse, {633, 657}, 5_000_000, 5)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=5)
    lab.finish()
    found = lab.view.histogram("tof", run=1)
    assert found.counts.sum() == 290
    expect_within_doubt(found)


@pytest.mark.parametrize("keys", ["wavelength_start = 14", ""], ids=["another_band", "no_band"])
def test_a_reduction_allows_for_missed_pulses_by_its_own_band(start_cluster, keys):
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=624, seconds=1)
        for pulse in range(600, 690):
            times = times_with_misses(pulse, {633, 645, 657}, 5_000_000, 5)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=5)
    lab.finish()
    axes, parts = [halvard.Axis("tof", 0, 16000, 1)], {"band": {"wavelength_start": 1}}
    found = lab.view.reduce("trial", run=1, axes=axes, parts=parts)
    assert found.counts.sum() == 285
    expect_within_doubt(found)


@pytest.mark.parametrize("keys", ["wavelength_start = 15", ""], ids=["live", "tried_out"])
def test_a_shutter_is_no_missed_pulse_though_times_outlast_their_period(start_cluster, keys):
    bright = np.linspace(4.7e6, 21.1e6, 200).astype(int).tolist()
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=624, seconds=1)
        for pulse in range(600, 690):
            times = bright if 639 <= pulse < 669 else [5_000_000] * (pulse % 4 == 0)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=200)
    lab.finish()
    parts = {} if keys else {"band": {"wavelength_start": 15}}
    found = lab.view.reduce("tenths", run=1, axes=[halvard.Axis("run_time", 0, 1, 10)], parts=parts)
    assert found.slices.beam_doubt.max() == 0
    assert found.normalised().ravel()[3:7].tolist() == [1] * 4


def test_a_long_hold_by_half_of_a_bank_is_not_taken_for_its_habit(start_cluster):
    keys = """wavelength_start = 14
histogram = [{ name = "tof", axis = "tof", range = [30000, 60000], bins = 1 }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=624, seconds=1)
        for pulse in range(600, 690):
            periods = range(11) if pulse == 617 else [] if 617 < pulse < 628 else [0]
            times = [5_000_000 + 16_666_667 * period for period in [0, *periods]] * 40
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=80)
    lab.finish()
    found = lab.view.histogram("tof", run=1)
    assert found.counts.sum() == 4800 - 4 * 40
    # The hold lasts for ten pulses.
    assert 4 * 40 / 4800 <= found.exposure.beam_doubt <= 10 / 60


def test_a_band_that_is_tried_out_allows_for_a_missed_first_pulse(start_cluster):
    with open_lab(start_cluster, "", sources=()) as lab:
        lab.view.start_run(at=624, seconds=1)
        for pulse in range(600, 690):
            times = times_with_misses(pulse, {624}, 5_000_000, 5)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=5)
    lab.finish()
    axes, parts = [halvard.Axis("tof", 30000, 60000, 1)], {"band": {"wavelength_start": 14}}
    expect_within_doubt(lab.view.reduce("trial", run=1, axes=axes, parts=parts))


def test_a_reductions_doubt_covers_the_band_of_a_lagging_motor(start_cluster):
    """The beam comes on with the run, while the choppers drift through a far slower band."""
    keys = """wavelength_start = 1
sensor = [{ name = "t", unit = "angstrom", drives = "wavelength_start" }]"""
    with open_lab(start_cluster, keys) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            times = [1_000_000] * (pulse >= 623)
            lab.play(pulse, {"a": ([0] * len(times), times)}, charge=int(pulse >= 620))
            lab.read(pulse, t=14 + (pulse - 645) * 0.002)
    lab.finish()
    expect_within_doubt(
        lab.view.reduce("again", run=1, axes=[halvard.Axis("tof", 50000, 60000, 1)])
    )


def test_a_hold_within_a_run_leaves_no_doubt_and_one_at_its_end_is_in_a_curves_errors(
    start_cluster,
):
    """Only bank a holds its stamp. Timing skips an ID within run 1, and the one after run 2."""
    keys = """wavelength_start = 14
histogram = [{ name = "tof", axis = "tof", range = [30000, 60000], bins = 1, groups_per_bank = 1 }]
"""
    skipped, usual = (650, 740), 5_000_000
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        lab.view.start_run(at=680, seconds=1)
        for pulse in range(600, 750):
            times = [usual] * (pulse - 2 not in skipped)
            held = times + [usual + 16_666_667] * (pulse + 1 in skipped)
            if pulse in skipped:
                lab.sources["b"].send_events(pulse, [2], times, last=True)
            else:
                lab.play(pulse, {"a": ([0] * len(held), held), "b": ([2] * len(times), times)})
    lab.finish(2)
    assert lab.view.run(1).exposure.beam_doubt == 0
    assert [lab.view.run(2).sources[name].beam_doubt for name in "ab"] == pytest.approx([1 / 60, 0])
    curve = lab.view.curve("tof", run=2)
    assert curve.errors / curve.values == pytest.approx(np.hypot(121**-0.5, 1 / 60))


def test_a_detector_that_moves_away_leaves_a_doubt_in_a_steady_beam(start_cluster):
    """From pulse 650 on, neutrons of 3.2 angstrom fly for 2.3 periods instead of 0.5."""
    keys = """wavelength_start = 3
sensor = [{ name = "t", unit = "m", drives = "shift", banks = ["b"], position = 0 }]
histogram = [{ name = "image" }]"""
    with open_lab(start_cluster, keys) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            times = [8_089_000] if pulse < 650 else [4_685_000] * (pulse > 651)
            lab.play(pulse, {"b": ([2] * len(times), times)})
        # The readings come second. A position that is recorded within the run widens the doubt.
        lab.flush()
        for pulse in range(600, 690):
            lab.read(pulse, t=0 if pulse < 650 else 37 + pulse % 2 / 100)
    lab.finish()
    for found in lab.view.histogram("image", run=1), lab.view.reduce("again", run=1):
        assert found.normalised().sum() == pytest.approx(58 / 60)
        assert found.exposure.beam_doubt == pytest.approx(3 / 60)
    assert lab.view.histogram("image", pulses=(624, 647)).exposure.beam_doubt == 0
    with pytest.raises(halvard.HalvardError, match="a detector's distance changed"):
        lab.view.histogram("image", pulses=(648, 659)).normalised()


def test_a_detectors_move_that_is_recorded_within_the_run_is_covered_by_the_doubt(start_cluster):
    keys = """wavelength_start = 3
sensor = [{ name = "t", unit = "m", drives = "shift", banks = ["b"], position = 0 }]
histogram = [{ name = "image" }]"""
    with open_lab(start_cluster, keys) as lab:
        lab.view.start_run(at=620, seconds=4)
        for pulse in range(600, 870):
            if pulse == 720:
                lab.flush()
                wait_for(lambda: "position/t" in lab.view.changes()["parts"], "the position")
            times = [8_089_000] if pulse < 650 else [4_685_000] * (pulse > 651)
            lab.play(pulse, {"b": ([2] * len(times), times)})
            lab.read(pulse, t=0 if pulse < 650 else 37)
    lab.finish()
    for found in lab.view.histogram("image", run=1), lab.view.reduce("again", run=1):
        assert found.counts.sum() == 238
        # At most three pulses are in flight at either end.
        assert abs(found.normalised().sum() - 1) <= found.exposure.beam_doubt <= 6 / 240


def count_under_a_bands_motor(start_cluster, bands, vetoes=(), standstill_ns=0):
    """Run 1 has 480 pulses, whose second half has another period. Three are ever in flight."""
    keys = """wavelength_start = 14
period_distance = 7
sensor = [
  { name = "t", unit = "angstrom", drives = "wavelength_start", position = 14, tolerance = 0.001 },
]"""
    with open_lab(start_cluster, keys) as lab:
        lab.view.start_run(at=624, seconds=8)
        for pulse in range(480, 1110):
            vetoed, period = int(pulse in vetoes), int(pulse >= 864)
            events, delay_ns = {"a": ([0], [5_000_000])}, standstill_ns * (pulse >= 624)
            lab.play(pulse, events, veto=vetoed, period=period, delay_ns=delay_ns)
            lab.read(pulse, **({"t": bands[pulse]} if pulse in bands else {}))
    lab.finish()
    return lab


def test_a_run_whose_gate_never_opens_has_earlier_pulses_neutrons_and_no_rate(
    start_cluster, tmp_path
):
    with open_lab(start_cluster, KEYS) as lab:
        lab.view.start_run(at=620, gates={"t": (5, 6)})
        lab.cluster.run("run", "stop", "x", "--at", 680, "--no-wait")
        for pulse in range(600, 690):
            times = list(ARRIVALS_NS.values())
            lab.play(pulse, {"a": ([0] * 3, times), "m": (None, times)})
            lab.read(pulse, t=1)
    lab.finish()
    exposure = lab.view.run(1).exposure
    assert (exposure.counts, exposure.charge_uah) == (1 + 2 + 3, 0)
    assert (exposure.beam_doubt, exposure.monitor_doubt) == (1, 1)
    assert np.isnan(lab.view.scan([1])["counts_per_uah"]).all()
    for monitor in (None, "m"):
        with pytest.raises(halvard.HalvardError):
            lab.view.histogram("tof", run=1).normalised(monitor)
        with pytest.raises(halvard.HalvardError):
            lab.view.curve("tof", run=1, monitor=monitor)
    lab.cluster.run("export", "x", "--run", 1, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as root:
        assert (root["entry/beam_doubt"][()], root["entry/monitor_doubt"][()]) == (1, 1)
        assert np.isnan(root["entry/tof_histogram/proton_charge"][()])


def test_a_bands_move_widens_a_doubt_by_no_more_than_the_manual_allows(start_cluster):
    """The band never rests, so the description never follows. One veto comes long before."""
    bands = {480: 14} | {pulse: 14.1 + (pulse - 900) / 2100 for pulse in range(900, 1110)}
    lab = count_under_a_bands_motor(start_cluster, bands, vetoes=(660, 960))

    def reduced(*axis):
        return lab.view.reduce(axis[0], halvard.Axis(*axis), run=1)

    at_ends, at_the_flip, near_the_veto = 2 * 3, 3, 7
    most = at_ends + near_the_veto
    assert 0 < reduced("tof", 30000, 60000, 1).exposure.beam_doubt <= most / 478
    before, during = reduced("run_time", 0, 8, 2).slices.beam_doubt.ravel()
    assert before == 0 < during <= most / 239
    for doubt in reduced("period", 0, 2, 2).slices.beam_doubt.ravel():
        assert 0 < doubt <= (most + at_the_flip) / 239


def doubts_live_and_replayed(start_cluster, bands, standstill_ns=0):
    cluster = count_under_a_bands_motor(start_cluster, bands, standstill_ns=standstill_ns).cluster
    file = cluster.directory / "1.nxs"
    cluster.run("export", "x", "--run", 1, "--output", file)
    again = start_cluster(text=cluster.config.read_text())
    again.run("replay", file, "--instrument", "x", "--run", "--all-periods", "--fast")
    return [one.audited_run(1)["exposure"]["beam_doubt"] for one in (cluster, again)]


@pytest.mark.parametrize("last_read", [540, 560, 623])
def test_a_replay_has_its_rate_though_the_band_has_a_motor(start_cluster, last_read):
    live, replayed = doubts_live_and_replayed(start_cluster, {480: 14, last_read: 14})
    assert live == replayed == 0


@pytest.mark.parametrize("standstill_ns", [0, 3 * 10**9])
def test_a_replay_keeps_the_doubt_of_a_move_just_before_its_run(start_cluster, standstill_ns):
    """If timing stands still just before the run, the last reading is old but only one ID back."""
    bands = {480: 14, 622: 20, 623: 14}
    live, replayed = doubts_live_and_replayed(start_cluster, bands, standstill_ns)
    assert 0 < live <= replayed


def test_a_replay_takes_no_rest_of_the_band_from_the_replay_before_it(start_cluster):
    cluster = count_under_a_bands_motor(start_cluster, {480: 14, 622: 20, 623: 14}).cluster
    file = cluster.directory / "1.nxs"
    cluster.run("export", "x", "--run", 1, "--output", file)
    again = start_cluster(text=cluster.config.read_text())
    live = cluster.audited_run(1)["exposure"]["beam_doubt"]
    for run in 1, 2:
        again.run("replay", file, "--instrument", "x", "--run", "--all-periods", "--fast")
        assert 0 < live <= again.audited_run(run)["exposure"]["beam_doubt"]


def test_periods_have_no_rate_if_events_pass_the_flipper_after_their_stamps(start_cluster):
    """Bank a sends whole times, and bank b the same neutrons' times from the latest pulse."""
    keys = """wavelength_start = 14
period_distance = 8
histogram = [{ name = "spin", groups_per_bank = 1, axes = [{ quantity = "period", bins = 1 }] }]"""
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            lab.play(pulse, {"a": ([0], [38_333_333]), "b": ([2], [5_000_000])})
    lab.finish()
    found = lab.view.histogram("spin", run=1)
    assert found.slices.beam_doubt.tolist() == [[1], [0]]
    np.testing.assert_array_equal(found.normalised(), [[np.nan], [1]])


def test_a_readout_that_stamps_with_the_next_pulse_has_no_rate(start_cluster):
    with open_lab(start_cluster, KEYS) as lab:
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            lab.play(pulse, {"a": ([0], [-3_000_000]), "b": ([2], [-3_000_000])})
            lab.read(pulse, t=1)
    lab.finish()
    assert lab.view.histogram("heat", run=1).slices.beam_doubt[1] == 1
    with pytest.raises(halvard.HalvardError, match="many of its times are negative"):
        lab.view.histogram("tof", run=1).normalised()


def test_the_largest_ledgers_are_kept_whole(start_cluster):
    sensors = ", ".join(f'{{ name = "s{n}", source = "s{n}" }}' for n in range(9))
    keys = f"wavelength_start = 14\nperiod_distance = 1\nsensor = [{sensors}]"
    spin = halvard.Axis("period", 0, 2, 2)
    with open_lab(start_cluster, keys, sources=()) as lab:
        lab.view.set_histogram("most", axes=[spin, halvard.Axis("run_time", 0, 3900, 3900)])
        lab.view.start_run(at=620, seconds=1)
        for pulse in range(600, 690):
            lab.play(pulse, {"a": ([0], [1_000_000])}, period=int(pulse >= 640))
    lab.finish()
    # In a steady beam, these neutrons pass the flipper three pulses before they arrive.
    found = lab.view.histogram("most", run=1)
    assert found.counts[:, 0].tolist() == [23, 37]
    assert found.slices.beam_doubt[:, 0] == pytest.approx([3 / 20, 3 / 40])


def test_a_steady_run_has_its_rates_just_after_a_bank_is_retired(start_cluster):
    with open_lab(start_cluster, KEYS) as lab:

        def play(pulses):
            for pulse in pulses:
                lab.sources["timing"].send_pulse(pulse, round(1.7e18) + pulse * 16_666_667, 1)
                lab.sources["a"].send_events(pulse, [0], [5_000_000], last=True)
                lab.sources["m"].close_through(pulse)
                lab.read(pulse, t=1)
            lab.flush()

        lab.sources.pop("b").close()
        play(range(600, 630))
        lines = lab.cluster.config.read_text().splitlines()
        lab.cluster.config.write_text("\n".join(one for one in lines if 'name = "b"' not in one))
        lab.cluster.run("reload")
        lab.view.start_run(at=630, seconds=1)
        play(range(630, 700))
    lab.finish()
    found = lab.view.histogram("time", run=1)
    assert (found.exposure.beam_doubt, found.normalised()[:2].sum()) == (0, 2)
    assert lab.view.histogram("heat", run=1).normalised()[1].sum() == 1
