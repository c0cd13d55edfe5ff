"""Spoils a sound record in one small way at a time, to show that the judge notices."""

import copy

import exposure
import freshness
import judge
from truth import Truth


def middle(items, **wanted):
    items = [item for item in items if all(item.get(k) == v for k, v in wanted.items())]
    return items[len(items) // 2]


def an_acknowledged_event_is_lost(record):
    middle([b for b in record["batches"] if b.get("count") and not b["bad"]])["count"] += 1


def an_event_is_counted_twice(record):
    middle(record["frames"], complete=True)["events"] += 1


def a_count_is_in_the_next_bin(record):
    pictures = [picture for picture in record["pictures"] if len(picture["counts"]) > 1]
    counts = middle(pictures, kind="total")["counts"]
    at = counts[:-1].argmax()
    counts[at], counts[at + 1] = counts[at] - 1, counts[at + 1] + 1


def a_reading_has_the_next_pulse(record):
    frames = [frame for frame in record["frames"] if frame["readings"]]
    middle(frames, complete=True)["readings"][0]["pulse"] += 1


def a_window_never_completes(record):
    lost = middle(record["frames"], complete=True)["first_pulse"]
    record["frames"] = [frame for frame in record["frames"] if frame["first_pulse"] != lost]


def a_frame_comes_twice(record):
    record["frames"].insert(9, record["frames"][9])


def a_viewer_misses_a_frame(record):
    record["summaries"].remove(middle(record["summaries"]))


def the_export_differs(record):
    exported = [run for run in record["runs"] if "exported" in run]
    max(exported, key=lambda run: run["exposure"]["events"])["exported"]["fingerprint"] += 1


def a_bank_has_a_pulse_too_many(record):
    run = max(record["runs"], key=lambda run: run["exposure"]["events"])
    next(iter(run["sources"].values()))["pulses"] += 1


def a_bank_is_divided_by_more_charge(record):
    charges = middle([p for p in record["pictures"] if p.get("charges")], kind="total")["charges"]
    charges[min(charges)] += 0.001


def a_live_bank_is_absent(record):
    middle(record["frames"], complete=True)["absent"].append("left")


def a_late_event_appears(record):
    middle(record["frames"], complete=True)["late"] += 1


def a_correction_is_late(record):
    middle(record["frames"][-3:], complete=True)["arrived"] += 9


def a_fault_never_fired(record):
    record["faults"][0]["fired"] = False


def a_gateway_rewrites_history(record):
    middle(next(iter(record["histories"].values())))["run_events"] += 1


def one_gateway_showed_another_frame(record):
    middle(record["told"][-1])["events"] += 1


def a_batch_is_saved_before_its_sync(record):
    batch = middle([batch for batch in record["batches"] if "answered" in batch], bad=False)
    held = batch["sent"] - 1, batch["answered"] + 1
    record["faults"].append({"name": "ailing", "held": held, "least_acknowledgement": 1000})


def nothing_stands_in(record):
    a_correction_is_late(record)
    record["faults"].append(
        {"name": "pause", "victims": [], "ridden_out": True, "held": (0, 2**40)}
    )


def a_window_waits_before_the_log_is_full(record):
    nothing_stands_in(record)
    record["faults"][-1]["full_since"] = record["frames"][-1]["arrived"] + 1


def a_region_lacks_a_count(record):
    windows = [window for region in record["regions"] for window in region["windows"][-1:]]
    middle(windows, complete=True)["counts"] -= 1


def an_old_sum_is_empty(record):
    picture = middle(record["pictures"], kind="old")
    picture.update(first_pulse=None, last_pulse=None, counts=picture["counts"] * 0)


def an_answer_is_a_frame_old(record):
    ask = middle(record["asks"], kind="totals", status=200)
    ask["seq"] = max(seq for seq, at in record["shown"].items() if at < ask["sent"]) - 1


def a_newcomer_finds_no_run(record):
    middle(record["asks"], kind="totals", status=200)["status"] = 404


def a_list_lacks_its_runs(record):
    middle(record["asks"], kind="list", status=200)["runs"] = []


def a_fresh_sum_lacks_a_count(record):
    middle(record["asks"], kind="pulses", complete=True)["total"] -= 1


def a_gateway_goes_on_refusing(record):
    for ask in record["asks"]:
        ask["status"] = ask["status"] if ask["gateway"] else 503


TAMPERINGS = {
    an_answer_is_a_frame_old: freshness.answers_are_fresh,
    a_newcomer_finds_no_run: freshness.answers_are_fresh,
    a_list_lacks_its_runs: freshness.answers_are_fresh,
    a_fresh_sum_lacks_a_count: freshness.answers_are_exact,
    a_gateway_goes_on_refusing: freshness.refusals_end,
    a_region_lacks_a_count: judge.regions_are_exact,
    an_old_sum_is_empty: judge.bins_are_exact,
    a_gateway_rewrites_history: judge.gateways_tell_the_same_history,
    one_gateway_showed_another_frame: judge.no_gateway_takes_a_frame_back,
    a_batch_is_saved_before_its_sync: judge.acknowledgements,
    nothing_stands_in: judge.one_failure_is_ridden_out,
    a_window_waits_before_the_log_is_full: judge.one_failure_is_ridden_out,
    an_acknowledged_event_is_lost: judge.frames_are_exact,
    an_event_is_counted_twice: judge.frames_are_exact,
    a_count_is_in_the_next_bin: judge.bins_are_exact,
    a_reading_has_the_next_pulse: judge.frames_are_exact,
    a_window_never_completes: judge.every_pulse_once,
    a_frame_comes_twice: judge.nothing_goes_backward,
    a_viewer_misses_a_frame: judge.viewers_agree,
    the_export_differs: exposure.exports_are_exact,
    a_bank_has_a_pulse_too_many: exposure.runs_show_their_gaps,
    a_bank_is_divided_by_more_charge: exposure.banks_are_divided_by_their_own_charge,
    a_live_bank_is_absent: exposure.absences_are_named,
    a_late_event_appears: exposure.late_events_are_tallied,
    a_correction_is_late: judge.frames_are_timely,
    a_fault_never_fired: judge.faults_fired,
}


def all_are_caught(record, truth):
    results = []
    for spoil, check in TAMPERINGS.items():
        spoil(spoilt := copy.deepcopy(record))
        sent = Truth(truth.layout, spoilt) if spoil is an_acknowledged_event_is_lost else truth
        new = set(check(spoilt, sent)) - set(check(record, truth))
        print(f"{spoil.__name__}: {min(new)[:120] if new else 'NOT CAUGHT'}")
        results.append(bool(new))
    return all(results)
