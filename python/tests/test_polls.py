"""The rule for changing gateway, against stand-ins that the test holds back."""

import json
import threading
from types import SimpleNamespace

import pytest
from halvard._errors import RefusedError, UnavailableError
from halvard._gateways import Gateways
from halvard._polls import Polls
from halvard._stream import Deadline, Stream
from halvard._viewer import Viewer


class HeldGateways(Gateways):
    """Each has the frames up to its `newest`. A held one answers only once it is let go."""

    def __init__(self, *newest, patience=60):
        urls = [f"http://gateway-{index}" for index in range(len(newest))]
        super().__init__(urls, "", "", patience)
        self.newest = list(newest)
        self.free = [threading.Event() for _ in newest]
        self.asked = []
        for one in self.free:
            one.set()

    def ask(self, index, path, query, limit, body=None):
        self.asked.append(index)
        self.free[index].wait()
        if isinstance(self.newest[index], Exception):
            raise self.newest[index]
        seqs = range(query["after"] + 1, self.newest[index] + 1)
        answer = {"frames": [{"seq": seq} for seq in seqs], "seq": max([query["after"], *seqs])}
        return json.dumps(answer).encode()


class StoppedLog(HeldGateways):
    """The log has stopped between the newest summary and its bins."""

    def ask(self, index, path, query, limit, body=None, into=None):
        if path.endswith("/frames"):
            return super().ask(index, path, query, limit)
        if "/histograms/" in path:
            raise RefusedError(f"asked for frame {query['after']}", 400)
        return json.dumps({"banks": [], "gateways": [], "pulse_hz": 10}).encode()


class Scripted(HeldGateways):
    """One gateway that gives these answers in turn."""

    def __init__(self, *answers):
        super().__init__(0)
        self.answers = iter(answers)

    def ask(self, index, path, query, limit, body=None):
        self.asked.append((query["after"], query.get("mark")))
        return json.dumps(next(self.answers)).encode()


def follow(polls, after, until):
    seqs = []
    while after < until:
        answer = polls.next(after, 0)
        seqs += [frame["seq"] for frame in answer["frames"]]
        after = answer["seq"]
    return seqs


def test_frames_come_once_from_whichever_of_the_instruments_two_gateways_is_first():
    gateways = HeldGateways(3, 3, 3, 3)
    gateways.put_in_order([f"http://gateway-{index}" for index in (2, 3, 0, 1)])
    polls = Polls(gateways, "")
    gateways.free[2].clear()
    assert follow(polls, 0, 3) == [1, 2, 3]
    assert gateways.current == 3
    # The held poll still asks for the frames after 0.
    gateways.free[3].clear()
    gateways.newest[2] = 5
    gateways.free[2].set()
    assert follow(polls, 3, 5) == [4, 5]
    assert gateways.current == 2
    assert set(gateways.asked) == {2, 3}
    gateways.free[3].set()


@pytest.mark.parametrize("trouble", [0, UnavailableError("away")])
def test_another_gateway_is_asked_if_the_two_fail_or_have_no_news(trouble):
    assert follow(Polls(HeldGateways(trouble, trouble, trouble, 2), ""), 0, 2) == [1, 2]


@pytest.mark.parametrize("error", [UnavailableError("the cause"), RefusedError("the cause", 410)])
def test_a_poll_that_no_gateway_serves_says_why(error):
    with pytest.raises(type(error), match="the cause"):
        Polls(HeldGateways(error, error, error, patience=0), "").next(0, 0)


def test_a_poll_carries_the_last_frames_mark_until_a_restore_undoes_that_frame(monkeypatch):
    monkeypatch.setattr("halvard._stream.Frame.from_json", dict)
    gateways = Scripted(
        {"seq": 2, "frames": [{"seq": 1, "mark": "one"}, {"seq": 2, "mark": "two"}]},
        {"seq": 2, "frames": []},
        {"seq": 1, "frames": [], "rewound": True},
        {"seq": 1, "frames": []},
    )
    stream = Stream(Polls(gateways, ""), 0, Deadline(None), TimeoutError, lambda *_: None)
    for _ in range(4):
        stream.poll()
    assert gateways.asked == [(0, None), (2, "two"), (2, "two"), (1, None)]


def test_a_stale_histogram_does_not_wait_for_the_bins_of_a_summary(monkeypatch):
    monkeypatch.setattr(
        "halvard._viewer.Frame.from_json", lambda json: SimpleNamespace(unlisted_readings=0, **json)
    )
    viewer = Viewer("small", StoppedLog(3, 3))
    assert next(viewer.summaries(after=2)).seq == 3
    with pytest.raises(RefusedError, match="asked for frame 0"):
        viewer.histogram("image", stale=True)
