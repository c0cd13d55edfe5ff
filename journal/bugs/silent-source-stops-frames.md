# One silent source stops all frames after 200,000 windows (open)

**Found by.** The project's own review of [the frame stream](../guarding-the-frame-stream.md#the-limit-of-incomplete-windows).

**How it shows.** After 5.5 hours of one silent source, a thermometer included, no new frame comes until it returns or is
closed. Nothing is lost, and `status` and the viewers name the source.

**Cause.** A correction restates its whole frame, so the roots and gateways keep every incomplete window's in memory.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| Close the source at the limit | Its backlog would be refused. Windows are promised to wait however long. |
| Publish provisional frames at the limit | They have no counts, and tell every client that timing is late. |
| Write the oldest windows off at the limit | A detector's backlog would be saved and never counted. |
| Pack the old frames | It only moves the limit. |
| Keep old incomplete frames only in the log | It is the right fix. But every reader applies commits without I/O, and the checkpoint holds those frames. |

**Test.** `AtTheLimitOfIncompleteWindows`, in `tests/system/root_guards_test.cpp`, shows the wait with a limit of 20.
