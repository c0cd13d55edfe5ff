"""The pulses that a source was not live for, by the table in docs/reference/sources.md alone."""

import math


def stretches_not_live(batches):
    """Of one source's batches in order, as (first, one past the last). A batch with `closed_before`
    is the first that was sent after an operator closed the source, or restarted timing."""
    stretches, closed, reach, since, join = [], 0, 0, 0, None
    for batch in batches:
        if batch.get("closed_before") and since is None:
            since = closed
        if batch.get("outcome") != "saved" or batch["head"].get("late"):
            continue
        head = batch["head"]
        if batch.get("count"):
            reach = max(reach, batch["pulse"] + 1)
            if since is not None:
                stretches.append(join := [since, batch["pulse"]])
                since = None
            join[1] = min(join[1], batch["pulse"])  # of several open pulses, the earliest
        stretches += [
            (lost["first_pulse"], lost["last_pulse"] + 1) for lost in head.get("lost", [])
        ]
        closed = max(closed, head.get("closed", 0))
        if head.get("sign_off") and since is None:
            since = max(closed, reach)
    return stretches + [(since, math.inf)] * (since is not None)
