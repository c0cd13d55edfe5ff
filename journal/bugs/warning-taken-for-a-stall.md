# A root's warning is taken for the cause of a stall

**Open.** No count is affected.

**What happens.** A source sends one late event, and timing then signs off. The state's `problems`, which the page shows, say "No frames are made (1 events of a came too late for their frames ...)".
Without the late event they are empty, as they should be on an idle instrument. We first saw it in a viewer's record under faults, and then twice on a cluster with no fault.

**Cause.** `explain_stall` takes the first problem of any root as the reason why no frames come. But a root's report mixes what stops frames, such as a stream that cannot commit, with warnings that stop nothing.
Those about late and left-out events last 30 s. By our reading, those about a stale sensor or a failed audit have the same effect for as long as they stand.

**What would end it.** A report must say which of its problems stop frames. Matching the warnings' words in the gateway would break with each new warning.
Nor can the gateway just call every instrument with a leader and no overdue pulses idle, since a leader that cannot commit looks the same to it. Neither was built.
