"""The history checker passes a real history, and catches each kind of tampering with it."""

import copy
import dataclasses

import pytest
from harness.experiment import Experiment

# The real history has no faults, so its median wait is judged.
pytestmark = pytest.mark.alone


@pytest.fixture(scope="module")
def history(start_shared_cluster):
    experiment = Experiment(start_shared_cluster())
    try:
        return experiment.start().finish()
    finally:
        experiment.close()


def a_frame(history):
    """A complete one in the run, at the first viewer."""
    return [f for f in history.viewers[0] if f["complete"] and f["run"] and f["readings"]][5]


def lose_an_acknowledged_batch(history):
    pulse = a_frame(history)["first_pulse"]
    batch = next(b for b in history.batches if b.pulse >= pulse and len(b.pixels))
    history.batches.append(batch)


def move_a_count(bins):
    bins[bins.argmax()] -= 1
    bins[bins.argmin()] += 1


def move_a_count_in_the_totals(history):
    move_a_count(history.runs[0]["bins"]["d_spacing"])


def move_a_count_in_a_window(history):
    move_a_count(history.window_bins[a_frame(history)["first_pulse"]]["image"])


def shift_a_reading(history):
    a_frame(history)["readings"][0]["pulse"] += 1


def repeat_a_frame(history):
    history.viewers[0].append(a_frame(history))


def show_a_total_that_later_falls(history):
    history.glimpses.append((1, "image", 1, history.runs[0]["bins"]["image"] + 1))


def correct_late(history):
    a_frame(history)["received_ns"] += 6 * 10**9


def never_complete(history):
    a_frame(history).update(complete=False, missing=["worker-000"])


@pytest.mark.parametrize(
    ("promise", "tamper"),
    [
        (1, lose_an_acknowledged_batch),
        (1, move_a_count_in_the_totals),
        (2, move_a_count_in_a_window),
        (2, shift_a_reading),
        (3, repeat_a_frame),
        (3, show_a_total_that_later_falls),
        (4, correct_late),
        (5, never_complete),
    ],
)
def test_tampering_is_caught(history, promise, tamper):
    tampered = copy.deepcopy(history)
    tamper(tampered)
    violations = dataclasses.replace(tampered).violations()
    assert any(violation.startswith(f"{promise}:") for violation in violations), violations
