# A root's warning is taken for the cause of a stall

No count was affected.

**How it showed.** A source sent one late event, and timing then signed off. The state's `problems`, which the page shows, said "No frames are made (1 events of a came too late for their frames ...)".
Without the late event they are empty, as they should be on an idle instrument. We first saw it in a viewer's record under faults, and then twice on a cluster with no fault.

**Cause.** `explain_stall` takes the first problem of any root as the reason why no frames come. But a root's report mixes what stops frames, such as a stream that cannot commit, with warnings that stop nothing.
Those about late and left-out events last 30 s. By our reading, those about a stale sensor or a failed audit have the same effect for as long as they stand.

**Fix.** A root lists first the problems that hold frames up, and its metric `frame_problems` says how many those are. The gateway blames no other.
A report without that metric, from the release before, is read as it was.

Matching the warnings' words in the gateway would break with each new warning. Nor can the gateway just call every instrument with a leader and no overdue pulses idle, since a leader that cannot commit looks the same to it.

**Test.** `StallTest.AWarningAboutEventsLeavesAnIdleInstrumentIdle`.
