"""Judges what counts are divided by: each source's live pulses and charge, and the gaps."""

import math
from itertools import groupby

from binning import expand
from judge import first_complete, span

SOURCE_TALLIES = "pulses", "good_pulses", "charge_uah", "events", "counts", "vetoed"
SOURCE_TALLIES += "undeclared", "not_live", "unknown", "masked"
LISTED_GAPS = 16


def differ(stated, true):
    return not math.isclose(stated, true, rel_tol=1e-12, abs_tol=1e-7)


def bank_charges(truth, first, last):
    tally = truth.tally(first, last)
    return {
        bank["name"]: tally[bank.get("source", bank["name"]), "charge_uah"]
        for bank in truth.layout.banks
    }


def absences_are_named(record, truth):
    for window, frame in first_complete(record).items() if "batches" in record else []:
        tally = truth.tally(*window)
        absent = [s for s in truth.counting if tally[s, "pulses"] < tally["pulses"]]
        if sorted(frame["absent"]) != sorted(absent):
            yield f"frame {frame['seq']} {window} has {frame['absent']} absent, not {absent}"


def runs_show_their_gaps(record, truth):
    for run in record["runs"] if "batches" in record else []:
        tally, pulses = truth.tally(*span(run)), truth.between(*span(run))
        declared = {pulse for pulse in pulses if truth.tallies[pulse]["pulses"]}
        for source in truth.counting if pulses else []:
            for field in SOURCE_TALLIES:
                if differ(stated := run["sources"][source][field], true := tally[source, field]):
                    yield f"run {run['id']}: {source} has {field} {stated}, not {true}"
        for source in [*truth.counting, "timing"]:
            gaps = [span(gap) for gap in run["gaps"] if gap["source"] == source]
            listed = {pulse for gap in gaps for pulse in truth.between(*gap)}
            if source == "timing":
                true = set(truth.long_gaps) & set(pulses)
                wrong = listed & declared
            else:
                true = {pulse for pulse in declared if not truth.tallies[pulse][source, "pulses"]}
                wrong = (listed & declared) - true
            if wrong or (len(gaps) < LISTED_GAPS and true - listed):
                yield f"run {run['id']}: {source} has the gaps {gaps}, for {len(true)} pulses"


def banks_are_divided_by_their_own_charge(record, truth):
    for picture in record["pictures"] if "batches" in record else []:
        if picture["complete"] and picture.get("charges") and picture["first_pulse"] is not None:
            true = bank_charges(truth, *span(picture))
            if any(differ(charge, true[bank]) for bank, charge in picture["charges"].items()):
                where = f"{picture['kind']} {picture['name']} {span(picture)}"
                yield f"{where} divides by {picture['charges']}, not {true}"


def only_masked_pixels_lack_a_rate(record, truth):
    for picture in record["pictures"] if "batches" in record else []:
        if picture["complete"] and (left := set(picture.get("unrated", []))):
            pulses = truth.between(*span(picture))
            for mask, _ in groupby(truth.setting("mask", p, truth.first_mask) for p in pulses):
                left -= set(expand(mask))
            if left:
                yield f"{picture['kind']} image {span(picture)} has no rate for {sorted(left)[:9]}"


def exports_are_exact(record, truth):
    runs = {run["id"]: run for run in record["runs"]}
    exports = [(run["id"], run["exported"]) for run in runs.values() if "exported" in run]
    exports += [fault["exported"] for fault in record["faults"] if "exported" in fault]
    for number, export in exports:
        run = runs[number]
        if isinstance(export, str):
            yield f"run {number} was not exported: {export}"
            continue
        if export["fingerprint"] != truth.fingerprint(*span(run)):
            yield f"run {number}: the export does not hold the events sent"
        true, tally = bank_charges(truth, *span(run)), truth.tally(*span(run))
        if any(differ(export["charges"][bank], charge) for bank, charge in true.items()):
            yield f"run {number}: the export's banks have {export['charges']}, not {true}"
        if export["undeclared"] != tally["undeclared"]:
            yield f"run {number}: {export['undeclared']} exported as undeclared"
        if export["counts"] != tally["counts"]:
            yield f"run {number}: the export's banks hold {export['counts']}, not {tally['counts']}"
        if export["late"] != sum(source["late"] for source in run["sources"].values()):
            yield f"run {number}: {export['late']} exported as late"


def late_events_are_tallied(record, _):
    saved = [batch for batch in record.get("batches", []) if batch.get("outcome") == "saved"]
    late = sum(batch["count"] for batch in saved if batch["head"].get("late"))
    declared = sum(batch["head"].get("left_out", 0) for batch in saved)
    frames = first_complete(record).values()
    if (stated := sum(frame["late"] for frame in frames)) != late:
        yield f"frames have {stated} late events, not {late}"
    # Refused events count too, and a batch may be refused once in each life.
    if (stated := sum(frame["left_out"] for frame in frames)) < declared:
        yield f"frames have {stated} events left out, and sources declared {declared}"


def late_events_go_with_their_run(record, truth):
    saved = [batch for batch in record.get("batches", []) if batch.get("outcome") == "saved"]
    late = [batch for batch in saved if batch["head"].get("late")]
    for run in record["runs"] if "batches" in record else []:
        first, last = span(run)
        for source in truth.counting if truth.between(first, last) else []:
            own = (b for b in late if b["source"] == source and first <= b["pulse"] <= last)
            true = sum(batch["count"] for batch in own)
            if (stated := run["sources"][source]["late"]) != true:
                yield f"run {run['id']}: {source} has {stated} late events, not {true}"


CHECKS = (
    absences_are_named,
    runs_show_their_gaps,
    banks_are_divided_by_their_own_charge,
    only_masked_pixels_lack_a_rate,
    exports_are_exact,
    late_events_are_tallied,
    late_events_go_with_their_run,
)
