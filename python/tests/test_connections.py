"""What the package does with its connections to gateways."""

import multiprocessing

from harness.program import PATIENCE

INHERITED = {}


def total_of(run):
    return int(INHERITED["instrument"].histogram("image", run=run).counts.sum())


def test_forked_processes_get_their_own_answers(stepped):
    totals = {stepped.count(pulses).id: 10 * pulses for pulses in (6, 12, 18, 24)}
    INHERITED["instrument"] = stepped.instrument
    asked = list(totals) * 10
    for _ in range(3):
        stepped.instrument.runs()
        with multiprocessing.get_context("fork").Pool(4) as pool:
            assert pool.map_async(total_of, asked, 1).get(PATIENCE) == [totals[r] for r in asked]


def test_a_script_that_asks_too_often_is_only_slowed(stepped):
    """The gateway allows bursts of 100 commands, and then 20 a second."""
    gateways = stepped.instrument._gateways
    ask, statuses = gateways._exchange, []

    def noting(*arguments):
        status, answer = ask(*arguments)
        statuses.append(status)
        return status, answer

    gateways._exchange = noting
    body = {"command": "set_veto_mask", "veto_mask": 1, "id": 7}
    while 429 not in statuses:
        gateways.request("/api/instruments/x/commands", body=body)
    assert statuses[-1] == 200
