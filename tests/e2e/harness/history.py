"""Judges what viewers got against what sources were told is saved, promise by promise.

It starts from the sources' acknowledgements, because a recount of the log cannot see what the log
has lost. Nothing here talks to a cluster.
"""

import itertools
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

CORRECTION_LIMIT_S = 5
FRAME_LIMIT_S = 0.25


@dataclass
class Batch:
    """What one source sent about one pulse."""

    source: str
    pulse: int
    pixels: np.ndarray = field(default_factory=lambda: np.empty(0, np.uint32))
    tofs_ns: np.ndarray = field(default_factory=lambda: np.empty(0, np.int32))
    readings: tuple = ()
    vetoed: bool = False
    sent_ns: int = 0
    # None until the source has been told that it is saved.
    saved_ns: int | None = None


@dataclass
class History:
    binning: object
    batches: list
    # Each viewer's frames, in the order of arrival, with `received_ns`.
    viewers: list
    # Each finished run, as the API gives it, with `bins` by histogram and whether it `recounted`.
    runs: list
    # By first pulse and then by histogram, each window's bins in the end.
    window_bins: dict
    # (run, histogram, seq, bins): run totals as they were seen along the way.
    glimpses: list
    # (start_ns, end_ns) of each fault, until it had been undone.
    faults: list

    def __post_init__(self):
        self._saved = defaultdict(list)
        for batch in self.batches:
            if batch.saved_ns is not None:
                self._saved[batch.pulse].append(batch)
        self._vetoed = {batch.pulse for batch in self.batches if batch.vetoed}

    def violations(self):
        """Sentences, each starting with the number of the promise that is broken."""
        checks = (self._exactly_once, self._whole, self._forward, self._timely, self._never_dropped)
        return [f"{n}: {text}" for n, check in enumerate(checks, 1) for text in check()]

    def saved_in(self, span):
        pulses = range(span["first_pulse"], span["last_pulse"] + 1)
        return [batch for pulse in pulses for batch in self._saved.get(pulse, ())]

    def events_in(self, span):
        return sum(len(batch.tofs_ns) for batch in self.saved_in(span))

    def bins_in(self, span, histogram):
        bins = [
            self.binning.bins(histogram, batch.source, batch.pixels, batch.tofs_ns)
            for batch in self.saved_in(span)
            if batch.pulse not in self._vetoed
        ]
        everything = np.concatenate([np.empty(0, np.int64), *bins])
        return np.bincount(everything, minlength=self.binning.size(histogram))

    def _compare_bins(self, what, span, seen):
        for histogram in self.binning.histograms:
            wrong = np.count_nonzero(seen[histogram] != self.bins_in(span, histogram))
            if wrong:
                yield f"{what} is wrong in {wrong} bins of {histogram}"

    def _exactly_once(self):
        for run in self.runs:
            counted, saved = run["exposure"]["events"], self.events_in(run)
            if counted != saved:
                yield f"run {run['id']} counts {counted} events, and {saved} were saved"
            yield from self._compare_bins(f"run {run['id']}", run, run["bins"])
            if run["audit"] != "equal":
                yield f"the workers' totals of run {run['id']} are {run['audit']}"
            if not run["recounted"]:
                yield f"the recount of run {run['id']} differs"

    def _whole(self):
        windows = {}
        for frame in itertools.chain(*self.viewers):
            saved = self.events_in(frame)
            if frame["events"] > saved or (frame["complete"] and frame["events"] < saved):
                yield f"frame {frame['seq']} has {frame['events']} events, and {saved} were saved"
            if not frame["complete"]:
                continue
            windows[frame["first_pulse"]] = frame
            sent = Counter((b.pulse, *r) for b in self.saved_in(frame) for r in b.readings)
            if sent != Counter((r["pulse"], r["name"], r["value"]) for r in frame["readings"]):
                yield f"frame {frame['seq']} has the wrong readings"
        for first, frame in windows.items():
            yield from self._compare_bins(f"window {first}", frame, self.window_bins[first])

    def _forward(self):
        by_seq = {}
        for frames in self.viewers:
            windows, totals = {}, {}
            for before, frame in itertools.pairwise([{"seq": 0}, *frames]):
                if frame["seq"] <= before["seq"]:
                    yield f"frame {frame['seq']} came after frame {before['seq']}"
                state = (frame["events"], frame["complete"])
                if any(np.less(state, windows.get(frame["first_pulse"], state))):
                    yield f"frame {frame['seq']} takes its window back"
                windows[frame["first_pulse"]] = state
                if frame["run_events"] < totals.get(frame["run"], 0):
                    yield f"frame {frame['seq']} takes its run's total back"
                totals[frame["run"]] = frame["run_events"]
                content = (frame["first_pulse"], frame["run_events"], *state)
                if by_seq.setdefault(frame["seq"], content) != content:
                    yield f"two viewers got different frames numbered {frame['seq']}"

        finals = [(r["id"], name, np.inf, b) for r in self.runs for name, b in r["bins"].items()]
        ordered = sorted(self.glimpses + finals, key=lambda glimpse: glimpse[:3])
        for one, later in itertools.pairwise(ordered):
            if one[:2] == later[:2] and np.any(later[3] < one[3]):
                yield f"a bin of {one[1]} in run {one[0]} fell after frame {one[2]}"

    def _timely(self):
        for frames in self.viewers:
            calm_waits = []
            completed = set()
            for frame in frames:
                if not frame["complete"] and not frame["missing"]:
                    yield f"partial frame {frame['seq']} names nothing as missing"
                batches = self.saved_in(frame)
                if not frame["complete"] or not batches or frame["first_pulse"] in completed:
                    continue
                completed.add(frame["first_pulse"])
                sent_ns, now_ns = max(batch.sent_ns for batch in batches), frame["received_ns"]
                recovered_ns = max([0] + [end for start, end in self.faults if start < now_ns])
                wait_s = (now_ns - max(sent_ns, recovered_ns)) / 1e9
                if wait_s > CORRECTION_LIMIT_S:
                    yield f"frame {frame['seq']} completed its window {wait_s:.1f} s late"
                if not self.faults:
                    calm_waits.append(wait_s)
            # The tail depends on what else the machine is doing. `halvard bench` measures it.
            if calm_waits and (median := statistics.median(calm_waits)) > FRAME_LIMIT_S:
                yield f"with no faults, half of the frames took over {median:.2f} s"

    def _never_dropped(self):
        for frames in self.viewers:
            times = Counter(
                pulse
                for first, last in {
                    (frame["first_pulse"], frame["last_pulse"])
                    for frame in frames
                    if frame["complete"]
                }
                for pulse in range(first, last + 1)
            )
            if wrong := [pulse for pulse in self._saved if times[pulse] != 1]:
                yield f"{len(wrong)} saved pulses are not in one complete window: {wrong[:5]}"
