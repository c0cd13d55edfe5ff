"""Judges a record against each promise. Every check yields a sentence for each breach."""

import math
import time
from collections import Counter
from itertools import pairwise

import numpy as np
from eras import era_of

TALLIES = "events", "vetoed", "masked", "unknown", "pulses", "good_pulses"
TALLIES += "undeclared", "not_live", "counts"
CORRECTION_SECONDS = 5
QUIET_SECONDS = 0.25
# The longest that a window may wait during a fault for which something stands in.
TAKEOVER_SECONDS = 2
PICTURE_KINDS = {"window", "newest", "run", "last", "old", "live", "total"}
RESTART_ERRORS = "restarted timing", "timing was restarted, so every source must connect afresh"
WORKER_PAUSES = "pause worker", "pause node", "pause whole-node"


def span(of):
    return of["first_pulse"], of["last_pulse"]


def real_frames(record):
    return [frame for frame in record["frames"] if not frame["provisional"]]


def first_complete(record):
    return {span(frame): frame for frame in reversed(real_frames(record)) if frame["complete"]}


def tally_differences(stated, tally, with_bins):
    for field in TALLIES if with_bins else ("events", "pulses"):
        if field in stated and stated[field] != tally[field]:
            yield f"{field} is {stated[field]}, not {tally[field]}"
    if with_bins:
        if not math.isclose(stated["charge_uah"], tally["charge_uah"], abs_tol=1e-9):
            yield f"charge is {stated['charge_uah']}, not {tally['charge_uah']}"
        for name, count in stated["monitors"].items():
            if count != tally["monitor", name]:
                yield f"monitor {name} is {count}, not {tally['monitor', name]}"


def faults_fired(record, _):
    if not record["faults"]:
        yield "there was no fault"
    if record["piece_bytes"] == 0:
        yield "no source that holds only a token sent a piece"
    for fault in record["faults"]:
        if not fault["fired"] or fault.get("failed") or fault.get("unrepaired"):
            yield f"did not fire, failed or was not repaired: {fault}"


def ended_by_restart(record, life):
    """A restart of timing ends every life, with an error that says so."""
    return life["failed"].endswith(RESTART_ERRORS) and any(
        fault["name"].split()[0] == "timing_restart"
        and fault["start"] <= life["failed_at"] <= fault["end"]
        for fault in record["faults"]
    )


def acknowledgements(record, _):
    closings = [fault for fault in record["faults"] if fault["name"] == "closed_source"]
    closed = {fault["victims"][0] for fault in closings}
    for life in record.get("lives", []):
        failed = "failed" in life and life["source"] not in closed
        if life["cursor"] < life["last_saved"] or (failed and not ended_by_restart(record, life)):
            yield f"a source failed, or its standing lacks an acknowledged batch: {life}"
    outages = [fault for fault in record["faults"] if "least_acknowledgement" in fault]
    for batch in record.get("batches", []):
        if batch.get("outcome") == "given up":
            continue
        if batch.get("outcome") == "refused" and any(
            batch["source"] in fault["victims"] and fault["start"] - 1 < batch["due"] < fault["end"]
            for fault in closings
        ):
            continue
        if batch.get("outcome") != ("refused" if batch["bad"] else "saved"):
            yield f"wrong outcome: {batch}"
        elif not batch["bad"]:
            sent, answered = batch["sent"], batch.get("answered", math.inf)
            for fault in outages:
                start, end = fault["held"]
                if start < sent and answered < min(end, sent + fault["least_acknowledgement"]):
                    yield f"acknowledged before two nodes can have synced it: {batch}, {fault}"


def clients_succeed(record, _):
    yield from record["viewer_errors"] + record["errors"]
    yield from (c["error"] for c in record.get("commands", []) if c["kind"] == "error")
    kinds = {picture["kind"].partition(" ")[0] for picture in record["pictures"]}
    if "batches" in record and (lacking := PICTURE_KINDS - kinds or not record["regions"]):
        yield f"some viewers were shown nothing: {lacking}"


def frames_are_exact(record, truth):
    in_force, before, era = {}, {}, 0
    for pulse in sorted({*truth.pulses, *truth.readings}):
        if era_of(pulse) != era:
            in_force, era = dict.fromkeys(in_force), era_of(pulse)
        before[pulse] = dict(in_force)
        in_force.update(truth.readings[pulse])
    for frame in real_frames(record):
        tally, pulses = truth.tally(*span(frame)), truth.between(*span(frame))
        where = f"frame {frame['seq']} {span(frame)}"
        runs = [run for run in record["runs"] if set(pulses) & set(truth.between(*span(run)))]
        if pulses and [run["id"] for run in runs] != [frame["run"]] * (frame["run"] is not None):
            yield f"{where} says run {frame['run']}"
        if not frame["complete"]:
            if frame["events"] > tally["events"]:
                yield f"{where} is partial and has more events than were saved"
            continue
        for difference in tally_differences(frame, tally, "batches" in record):
            yield f"{where}: {difference}"
        sent = sorted((pulse, *reading) for pulse in pulses for reading in truth.readings[pulse])
        if sorted((r["pulse"], r["name"], r["value"]) for r in frame["readings"]) != sent:
            yield f"{where} has the wrong readings"
        if pulses and frame["in_force"] != before[pulses[0]]:
            yield f"{where} has {frame['in_force']} in force, not {before[pulses[0]]}"


def every_pulse_once(record, truth):
    views = {"watch": list(first_complete(record))}
    if "batches" in record:
        images = [p for p in record["pictures"] if p["kind"] == "window" and p["name"] == "image"]
        views["windows()"] = [picture["of"] for picture in images]
    for viewer, windows in views.items():
        seen = Counter(pulse for window in windows for pulse in truth.between(*window))
        if wrong := [pulse for pulse in truth.pulses if seen[pulse] != 1]:
            yield f"{viewer}: {len(wrong)} pulses are not in one complete window, from {wrong[0]}"


def nothing_goes_backward(record, _):
    for viewer in "frames", "summaries", "resumed":
        for earlier, later in pairwise(record[viewer]):
            if later["seq"] <= earlier["seq"]:
                yield f"{viewer}: seq {later['seq']} follows {earlier['seq']}"
    windows, totals = {}, Counter()
    for frame in record["frames"]:
        if frame["run"] is not None and frame["run_events"] < totals[frame["run"]]:
            yield f"frame {frame['seq']}: the run's total fell"
        totals[frame["run"]] = frame["run_events"]
        old = windows.get(frame["first_pulse"], frame)
        if frame["events"] < old["events"] or frame["complete"] < old["complete"]:
            yield f"frame {frame['seq']} takes back some of frame {old['seq']}"
        windows[frame["first_pulse"]] = frame
    sums = [p for p in record["pictures"] if p["kind"] == "run so far"]
    for earlier, later in pairwise(sums):
        fell = earlier["run"] == later["run"] and (dense(later) < dense(earlier)).any()
        if fell or later["seq"] < earlier["seq"]:
            yield f"a run's bins fell between frames {earlier['seq']} and {later['seq']}"


def viewers_agree(record, _):
    watched = {frame["seq"]: frame for frame in record["frames"]}
    for viewer in "summaries", "resumed":
        others = {frame["seq"]: frame for frame in record[viewer]}
        low, high = max(min(watched), min(others)), min(max(watched), max(others))
        for seq in sorted(seq for seq in watched.keys() | others.keys() if low <= seq <= high):
            if seq not in watched or seq not in others:
                yield f"watch or {viewer} missed frame {seq}"
            elif any(watched[seq][field] != value for field, value in others[seq].items()):
                yield f"watch and {viewer} differ on frame {seq}"


def facts(frame):
    return {k: v for k, v in frame.items() if k not in ("arrived", "stamps", "type")}


def no_gateway_takes_a_frame_back(record, _):
    """A viewer of two gateways drops the second copy of a frame, and would hide a difference."""
    history = {frame["seq"]: facts(frame) for frame in next(iter(record["histories"].values()))}
    for gateway, frames in enumerate(record["told"]):
        if not frames:
            yield f"gateway {gateway} showed no frame"
        for earlier, later in pairwise(frames):
            skipped = any(seq in history for seq in range(earlier["seq"] + 1, later["seq"]))
            if later["seq"] <= earlier["seq"] or skipped:
                yield f"gateway {gateway}: seq {later['seq']} follows {earlier['seq']}"
        for frame in frames:
            if frame["seq"] <= record["last_seq"] and history.get(frame["seq"]) != facts(frame):
                yield f"gateway {gateway} showed {facts(frame)}, not {history.get(frame['seq'])}"


def gateways_tell_the_same_history(record, _):
    for gateway, frames in record["histories"].items():
        told = {frame["seq"]: facts(frame) for frame in frames}
        for frame in record["frames"]:
            if frame["seq"] <= record["last_seq"] and told.get(frame["seq"]) != facts(frame):
                yield f"{gateway} later tells {told.get(frame['seq'])} for {facts(frame)}"
        seen = {frame["seq"] for frame in record["frames"]}
        if unseen := [seq for seq in told.keys() - seen if min(seen) < seq < max(seen)]:
            yield f"{gateway} has frames that were never shown: {unseen}"


def dense(picture):
    counts = np.zeros(picture["size"], np.int64)
    counts[picture["bins"]] = picture["counts"]
    return counts


def regions_are_exact(record, truth):
    spans, banks = dict(first_complete(record).keys()), truth.layout.banks
    for region in record["regions"] if "batches" in record else []:
        number = [bank["name"] for bank in banks].index(region["bank"])
        x, y, width, height = region["rectangle"]
        for window in region["windows"][-3:]:
            if (first := window["first_pulse"]) in spans:
                image = truth.counts({"name": "image"}, first, spans[first])
                rows = image[truth.layout.bank == number].reshape(-1, banks[number]["width"])
                true = rows[y : y + height, x : x + width].sum()
                if window["counts"] > true or (window["complete"] and window["counts"] < true):
                    yield f"{region['bank']} {region['rectangle']} has {window}, not {true}"


def binning_of(picture, last, record, truth):
    """A backfill that is ordered just after a run's last pulse, before its stop, covers it too."""
    in_force = covering = truth.histogram_at(picture["name"], last)
    for order in record.get("commands", []) if picture["kind"] == "total" else []:
        if order.get("at") != last + 1:
            continue
        if order["kind"] == "stop":
            return covering
        value = order["value"] if order["kind"] == "histogram" else {}
        if value.get("backfill") and value["name"] == picture["name"]:
            covering = value
    return in_force


def bins_are_exact(record, truth):
    for picture in record["pictures"] if "batches" in record else []:
        first, last = picture.get("of") or span(picture)
        where = f"{picture['kind']} {picture['name']} {first}-{last} at frame {picture['seq']}"
        begin, reach = picture.get("must_cover", (first, last))
        if "must_cover" in picture and (first != begin or last < reach):
            yield f"{where} was asked to cover the windows from {begin} to {reach}"
        if picture["kind"] in ("run so far", "live run") and picture["name"] == "image":
            run = next((run for run in record["runs"] if run["id"] == picture["run"]), None)
            if first is not None and (not run or truth.between(run["first_pulse"], first - 1)):
                yield f"{where} does not begin with its run"
        if first is None or not truth.between(first, last):
            if picture["counts"].any():
                yield f"{where} has counts and no pulses"
            continue
        histogram = binning_of(picture, last, record, truth)
        if not histogram or truth.layout.size_of(histogram) != picture["size"]:
            yield f"{where} does not have the binning in force"
            continue
        excess = dense(picture) - truth.counts(histogram, first, last)
        whole = picture["complete"] or picture["kind"] in ("window", "total")
        if wrong := np.count_nonzero(excess if whole else excess > 0):
            yield f"{where}: {wrong} wrong bins, off by {excess.sum()} in all"
        if picture["kind"] == "total" and not picture["complete"]:
            yield f"{where} is of a finished run, and says that it is not complete"
        if whole:
            for difference in tally_differences(
                picture["exposure"], truth.tally(first, last), True
            ):
                yield f"{where}: {difference}"


def runs_are_exact(record, truth):
    runs = {run["id"]: run for run in record["runs"]}
    starts = [c for c in record.get("commands", []) if c["kind"] == "start"]
    if not runs or ("commands" in record and [c["run"] for c in starts] != sorted(runs)):
        yield f"the runs are {sorted(runs)}, and those started are {starts}"
    for order in record.get("commands", []):
        if order["kind"] in ("start", "stop") and order["run"] in runs:
            first, last = span(runs[order["run"]])
            # A run begins at the first pulse that timing declares.
            declared = next((p for p in truth.declared if order["at"] <= p <= last), None)
            if order["kind"] == "stop":
                is_right = order["at"] == last + 1
            else:
                is_right = order["at"] <= first and first in (declared, last + 1)
                is_right &= declared in (first, None)
            if not is_right:
                yield f"{order} was answered, and the run is {first}-{last}"
    for number, run in runs.items():
        tally = truth.tally(*span(run))
        for difference in tally_differences(run["exposure"], tally, "batches" in record):
            yield f"run {number}: {difference}"
        if not tally["pulses"]:
            continue
        # A recount of deleted events must fail, and say why.
        recounted = "deleted" in str(run["recounted"]) if run["deleted"] else not run["recounted"]
        if (run["state"], run["audit"], recounted) != ("finished", "equal", True):
            yield f"run {number}: {run['state']}, audit {run['audit']}, recount {run['recounted']}"
        totals = [frame["run_events"] for frame in record["frames"] if frame["run"] == number]
        if totals[-1:] != [tally["events"]]:
            yield f"run {number}: frames end at {totals[-1:]}, not {tally['events']}"
        for order in record.get("commands", []):
            if order["kind"] == "histogram" and order["value"]["backfill"]:
                high = order["value"]["range"][1]
                for part in run["histograms"]:
                    if (part["axis"] or {}).get("high") == high and span(part)[0] > span(run)[0]:
                        yield f"run {number}: {part} was not backfilled"
        for name in (histogram["name"] for histogram in truth.layout.table["histogram"]):
            parts = sorted(span(h) for h in run["histograms"] if h["name"] == name)
            if [p for part in parts for p in truth.between(*part)] != truth.between(*span(run)):
                yield f"run {number}: the binnings of {name} do not cover it: {parts}"


def waits(record, truth):
    """Each window's first complete frame, with when its last watermark was due."""
    for window, frame in first_complete(record).items():
        if pulses := truth.between(*window):
            yield frame, truth.due[pulses[-1]]


def partial_frames_say_why(record, _):
    for frame in record["frames"]:
        if frame["complete"] == bool(frame["missing"] or frame["incomplete_sources"]):
            yield f"frame {frame['seq']} does not say rightly what it misses"
    completed = first_complete(record)
    for fault in record["faults"]:
        if not fault["name"].startswith(WORKER_PAUSES):
            continue
        start, end = fault["held"]
        for frame in real_frames(record):
            held_up = completed.get(span(frame), frame)["arrived"] > end > frame["arrived"] + 1
            named = set(frame["missing"]) & set(fault["workers"])
            if held_up and frame["arrived"] > start and not named:
                yield f"frame {frame['seq']} names {frame['missing']} during {fault}"


def stalls(record, start, seconds):
    """What the machine did meanwhile to an unrelated program, and to the check's own sources."""
    samples = [sample[1:] for sample in record["machine"] if -1 < sample[0] - start < seconds]
    if not samples:
        return "the machine's probe did not run"
    (wake, sync, _), crowd = np.max(samples, axis=0), np.mean(samples, axis=0)[2]
    due = [batch for batch in record.get("batches", []) if -1 < batch["due"] - start < 0.01]
    unsent = max((batch.get("sent", 0) - batch["due"] for batch in due), default=0)
    return (
        f"the machine: worst wake-up {wake:.2f} s, sync {sync:.2f} s, {crowd:.1f} threads a core;"
        f" the check had its batches for up to {unsent:.2f} s before it sent them"
    )


def frames_are_timely(record, truth):
    faults, late = record["faults"], {}
    ends = [fault["end"] for fault in faults]
    calms = list(zip([0, *ends], [*(fault["start"] for fault in faults), math.inf], strict=True))
    for frame, due in waits(record, truth):
        for number, (start, end) in enumerate(calms):
            waited = min(end, frame["arrived"]) - max(start, due)
            quiet = number == 0 and due > truth.due[truth.pulses[0]] + 1
            if waited > (QUIET_SECONDS if quiet else CORRECTION_SECONDS):
                late[number] = max((waited, frame["seq"], due), late.get(number, (0,)))
    for number, (waited, seq, due) in late.items():
        cause, machine = faults[number - 1] if number else "no fault", stalls(record, due, waited)
        yield f"frame {seq} waited {waited:.2f} s after {cause}; {machine}"
    for fault in faults:
        if fault["name"].startswith(("no_etcd", *WORKER_PAUSES)):
            start, end = fault["held"]
            times = [f["arrived"] for f in record["frames"] if start < f["arrived"] < end]
            if (gap := max(np.diff([start, *times, end]))) > 0.15 + QUIET_SECONDS:
                machine = stalls(record, start, end - start)
                yield f"no frame for {gap:.2f} s during {fault}; {machine}"


def costs_of_single_failures(record, truth):
    """The longest wait during each fault for which something should stand in, with a sentence."""
    completions = [(due, frame) for frame, due in waits(record, truth)]
    for fault in record["faults"]:
        if fault.get("ridden_out") and truth.layout.table.get("stand_in", True):
            start, end = fault["held"]
            # A full log may hold back what was still on its way, but no earlier window.
            until = min(end, fault.get("full_since", math.inf) - QUIET_SECONDS)
            during = [(f["arrived"] - due, due) for due, f in completions if start < due < until]
            waited, due = max(during, default=(0, 0))
            what = f"{fault['name']} {fault['victims']} for {end - start:.1f} s"
            when = f"{due - start:.1f} s into {what} at {time.strftime('%X', time.gmtime(start))}"
            yield waited, f"a window waited {waited:.2f} s, {when}; {stalls(record, due, waited)}"


def one_failure_is_ridden_out(record, truth):
    for waited, sentence in costs_of_single_failures(record, truth):
        if waited > TAKEOVER_SECONDS:
            yield sentence


CHECKS = (
    faults_fired,
    acknowledgements,
    clients_succeed,
    frames_are_exact,
    every_pulse_once,
    nothing_goes_backward,
    viewers_agree,
    gateways_tell_the_same_history,
    no_gateway_takes_a_frame_back,
    bins_are_exact,
    regions_are_exact,
    runs_are_exact,
    partial_frames_say_why,
    frames_are_timely,
    one_failure_is_ridden_out,
)
