"""Judges what newcomers were told, against what anybody had been shown before they asked."""

import bisect
from collections import Counter, defaultdict
from itertools import accumulate, groupby

import numpy as np
from judge import CORRECTION_SECONDS, TAKEOVER_SECONDS, real_frames, stalls
from newcomers import KINDS, LISTED

STATES = "planned", "running", "stopping", "finished"


class Shown:
    """The most that has been shown so far, by frames and by earlier answers."""

    def __init__(self, record):
        self.frames, self.seq, self.run = real_frames(record)[::-1], 0, 0
        self.windows, self.events, self.reach, self.states = {}, Counter(), Counter(), Counter()

    def note(self, claim):
        """A frame includes all before it, whoever saw those."""
        self.seq = max(self.seq, claim.get("seq", 0))
        while self.frames and self.frames[-1]["seq"] <= self.seq:
            frame = self.frames.pop()
            self.windows[frame["first_pulse"]] = frame
            if run := frame["run"]:
                self.note_run({"run": run, "events": frame["run_events"]})
                self.reach[run] = max(self.reach[run], frame["first_pulse"])
        for run in runs_in(claim):
            self.note_run(run)

    def note_run(self, claim):
        run, state = claim["run"], STATES.index(claim.get("state", "planned"))
        self.run = max(self.run, run * bool(claim["events"] or "state" not in claim))
        self.events[run] = max(self.events[run], claim["events"])
        self.states[run] = max(self.states[run], state)

    def lacks(self, ask):
        if ask["status"] != 200:
            if ask["status"] != 404 or ask["kind"] != "totals" or self.run:
                yield f"it is a {ask['status']}, and run {self.run} had been shown"
            return
        if ask.get("seq", self.seq) < self.seq:
            yield f"frame {self.seq} had been shown"
        runs = runs_in(ask)
        if ask["kind"] in ("totals", "list") and (runs[0]["run"] if runs else 0) < self.run:
            yield f"run {self.run} had been shown"
        if ask["kind"] == "list" and len(runs) < min(LISTED, self.run):
            yield f"runs 1 to {self.run} had been shown"
        for run in runs:
            if run["events"] < self.events[run["run"]]:
                yield f"{self.events[run['run']]} events had been shown"
            if STATES.index(run.get("state", STATES[-1])) < self.states[run["run"]]:
                yield f"the state {STATES[self.states[run['run']]]} had been shown"
        if ask["kind"] == "totals" and (ask["last_pulse"] or 0) < self.reach[ask["run"]]:
            yield f"window {self.reach[ask['run']]} had been shown"
        if ask["kind"] == "pulses":
            first, last = ask["of"]
            pulses = range(first, last + 1) if last - first < 1000 else sorted(self.windows)
            frames = [self.windows[p] for p in pulses if first <= p <= last and p in self.windows]
            if ask["first_pulse"] != first or ask["last_pulse"] < last:
                yield "all of those windows had been shown"
            elif ask["events"] < sum(frame["events"] for frame in frames):
                yield "more events in those windows had been shown"


def runs_in(claim):
    return claim.get("runs", [claim] if claim.get("kind") in ("totals", "run") else [])


def answers_are_fresh(record, _):
    news = [(at, {"seq": seq}) for seq, at in record["shown"].items()]
    news += [(frame["arrived"], {"seq": frame["seq"]}) for frame in record["frames"]]
    news += [(ask["answered"], ask) for ask in record["asks"] if ask["status"] == 200]
    news.sort(key=lambda item: -item[0])
    shown = Shown(record)
    for ask in record["asks"]:
        while news and news[-1][0] < ask["sent"]:
            shown.note(news.pop()[1])
        if ask["status"] not in (0, 503) and (lacks := list(shown.lacks(ask))):
            before = [fault["name"] for fault in record["faults"] if fault["start"] < ask["sent"]]
            yield f"after {before[-1:]}, {' and '.join(lacks)}: {ask}"
    if unanswered := set(KINDS) - {ask["kind"] for ask in record["asks"] if ask["status"] == 200}:
        yield f"no gateway ever answered for {unanswered}"


def answers_are_exact(record, truth):
    """So that an answer cannot pass by naming a frame that it does not include."""

    before = [0, *accumulate(truth.tallies[pulse]["counts"] for pulse in truth.pulses)]
    for ask in record["asks"] if "batches" in record else []:
        if ask.get("first_pulse") is not None:
            true = before[bisect.bisect_right(truth.pulses, ask["last_pulse"])]
            true -= before[bisect.bisect_left(truth.pulses, ask["first_pulse"])]
            if ask["total"] > true or (ask["complete"] and ask["total"] < true):
                yield f"the total is {true}: {ask}"


def asks_by_gateway(record):
    by_gateway = defaultdict(list)
    for ask in record["asks"]:
        by_gateway[ask["gateway"]].append(ask)
    return by_gateway


def spells(record):
    """Each gateway's unbroken series of 503s for one kind of request, as (start, seconds)."""
    for asks in asks_by_gateway(record).values():
        for kind in KINDS:
            answers = [ask for ask in asks if ask["kind"] == kind and ask["status"]]
            for status, series in groupby(answers, lambda ask: ask["status"]):
                if status == 503:
                    refusals = list(series)
                    yield refusals[0]["sent"], refusals[-1]["answered"] - refusals[0]["sent"]


def wait_for_totals(by_gateway, since):
    """How long it took every gateway to answer a request that was sent after that."""

    def first(asks):
        later = asks[bisect.bisect(asks, since, key=lambda ask: ask["sent"]) :]
        served = (a["answered"] for a in later if a["kind"] == "totals" and a["status"] == 200)
        return next(served, later[-1]["answered"] if later else since)

    return max(map(first, by_gateway.values())) - since


def refusals_end(record, _):
    faults, by_gateway = record["faults"], asks_by_gateway(record)
    for fault in faults:
        if (waited := wait_for_totals(by_gateway, fault["end"])) > CORRECTION_SECONDS:
            machine = stalls(record, fault["end"], waited)
            yield f"some gateway gave no totals for {waited:.1f} s after {fault}; {machine}"
    began = record["asks"][0]["sent"]  # the cluster's first start is a recovery too
    troubles = [(began, began), *((fault["start"], fault["end"]) for fault in faults)]
    for ask in record["asks"]:
        if ask["status"] == 503 and not any(
            start < ask["answered"] and ask["sent"] < end + CORRECTION_SECONDS
            for start, end in troubles
        ):
            yield f"refused with no fault: {ask}"


def gateways_ride_out_one_failure(record, _):
    """Every gateway but a victim goes on giving totals. One that is in reach at least refuses."""
    by_gateway, refusals = asks_by_gateway(record), list(spells(record))
    for fault in (fault for fault in record["faults"] if fault.get("ridden_out")):
        start, end = fault["held"]

        def longest_gaps(statuses, start=start, end=end):
            for asks in by_gateway.values():
                given = [a for a in asks if a["kind"] == "totals" and a["status"] in statuses]
                times = sorted(a["answered"] for a in given if start < a["answered"] < end)
                yield max(np.diff([start, *times, end]))

        excused = any("gateway" in victim for victim in fault["victims"])
        where = f"during {fault}; {stalls(record, start, end - start)}"
        if (gap := sorted(longest_gaps({200}))[-1 - excused]) > TAKEOVER_SECONDS:
            yield f"a sound gateway gave no totals for {gap:.1f} s {where}"
        if fault.get("gateways_respond") and max(longest_gaps({200, 503})) > TAKEOVER_SECONDS:
            yield f"a gateway neither answered nor refused {where}"
        for since, seconds in [] if excused else refusals:
            if min(since + seconds, end) - max(since, start) > TAKEOVER_SECONDS:
                yield f"a gateway refused for {seconds:.1f} s {where}"


def summary(record):
    """How often and for how long gateways refused, in all and for each fault."""
    statuses = Counter(ask["status"] for ask in record["asks"])
    yield f"newcomers got {dict(sorted(statuses.items()))}, where 0 is no answer"
    found, faults = list(spells(record)), record["faults"]
    for fault, until in zip(faults, [*(f["start"] for f in faults[1:]), np.inf], strict=True):
        refused = [a for a in record["asks"] if fault["start"] < a["answered"] < until]
        if refused := [ask["answered"] for ask in refused if ask["status"] == 503]:
            longest = max(
                (s for start, s in found if fault["start"] < start + s < until), default=0
            )
            last = max(refused) - fault["end"]
            yield (
                f"  {fault['name']}: {len(refused)} refusals, for up to {longest:.1f} s,"
                f" the last {last:+.1f} s from its end"
            )


CHECKS = answers_are_fresh, answers_are_exact, refusals_end, gateways_ride_out_one_failure
