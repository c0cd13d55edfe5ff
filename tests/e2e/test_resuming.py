"""A source says whether it resumes, or its run lists what is only presumed."""

import h5py
from harness.program import PATIENCE


def test_a_run_lists_the_pulses_that_are_only_presumed_live(stepped, tmp_path):
    first = stepped.pulse
    run = stepped.instrument.start_run(seconds=0.6)
    stepped.bank.close_through(first - 1, cursor="here")
    stepped.bank.close()
    for resumes in (None, True, False):
        stepped.play(12, bank=False)
        bank = stepped.source("a", resumes=resumes)
        bank.close_through(stepped.pulse - 1)
        bank.close()

    record = stepped.instrument.wait_for_run(run, PATIENCE)
    assert record.presumed == [{"source": "a", "first_pulse": first, "last_pulse": first + 11}]
    assert [gap for gap in record.gaps if gap["source"] == "a"] == [
        {"source": "a", "first_pulse": first + 24, "last_pulse": first + 35}
    ]
    assert record.sources["a"].pulses == 24
    stepped.cluster.run("export", "x", "--run", run, "--output", tmp_path / "run.nxs")
    with h5py.File(tmp_path / "run.nxs") as file:
        assert file["entry/sources/a/presumed_pulses"][:].tolist() == [[first, first + 12]]
