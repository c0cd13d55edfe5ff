"""The guides' examples work, in their order, and print what the guides say."""

import contextlib
import random
import re

import pytest
from harness.program import ROOT
from harness.reader import Reader, pattern_of

GUIDES = [ROOT / f"docs/{name}.md" for name in ("scientist", "detector-engineer", "operator")]
SCIENTIST, ENGINEER, OPERATOR = GUIDES


@pytest.fixture
def reader(start_cluster):
    with contextlib.closing(Reader(start_cluster(up=False))) as reader:
        yield reader


def test_a_scientist_finds_silicons_lattice_constant(reader):
    reader.follow(SCIENTIST.read_text())
    a, kelvin = map(float, re.search(r"a = (\S+) Å at (\S+) K", reader.transcript()).groups())
    assert a == pytest.approx(5.4309 * (1 + 0.012 * (kelvin - 280) / 120), abs=0.002)
    assert (reader.directory / "silicon.xye").read_text().count("\n") > 1000


def test_a_detector_engineer_gets_every_event_counted(reader):
    reader.follow(ENGINEER.read_text())
    for line in (
        "60000 counts in an image of (64, 16)",
        "live for 50 of 60 pulses",
        "starting at record 0\nstarting at record 4",
    ):
        assert line in reader.transcript() and line in ENGINEER.read_text()


def test_an_operator_loses_adds_and_drains_a_host(reader):
    # Other tests' hosts have the same ports.
    stem = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}."
    reader.follow(OPERATOR.read_text().replace("127.0.0.", stem))
    assert (reader.directory / "files/first_1.nxs").exists()


def test_a_text_stands_for_other_numbers_but_not_for_other_words():
    pattern = pattern_of("run 1 took\n0.5 s. ... exact")
    assert re.search(pattern, "run 23 took 11.25 s. It was exact")
    assert not re.search(pattern, "run 23 took 11.25 s. It was wrong")
    assert not re.search(pattern, "run 23 took nan s. It was exact")


def test_the_guides_and_the_readme_stay_short():
    assert sum(len(page.read_text().split()) for page in [*GUIDES, ROOT / "README.md"]) <= 12_000
