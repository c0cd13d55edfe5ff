# One silent source stopped all frames after 200,000 windows

**Found by.** The project's own review of [the frame stream](../guarding-the-frame-stream.md#the-limit-of-incomplete-windows).

**How it showed.** After 5.5 hours of one silent source, a thermometer included, no new frame came until it returned or was
closed. Nothing was lost, and `status` and the viewers named the source.

**Cause.** A correction restates its whole frame, so the roots and gateways kept every incomplete window's in memory, up to a limit.

**Fix.** Past that limit a frame is left in the frame stream. The frame state notes only stretches of such windows: what they lack, and which 4,096
entries hold their frames. That is all that applying a commit needs, so no reader does I/O for it. The leader alone reads a stretch back, when it has
something to add. Meanwhile it puts that source off and publishes the others, and tells the standby that the wait is not its fault.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| Close the source at the limit | Its backlog would be refused. Windows are promised to wait however long. |
| Publish provisional frames at the limit | They have no counts, and tell every client that timing is late. |
| Write the oldest windows off at the limit | A detector's backlog would be saved and never counted. |
| Pack the old frames | It only moves the limit. |

**Cost.** The checkpoint has one more field, of about 20 kB for each further day. Correcting those windows needs their frames from the archive, and
the source's fold starts again at each stretch. If both copies of the frames are lost, `status` says so, and the windows wait for a restored copy.

**What it left.** [Nothing bounds the runs that wait](waiting-runs-take-unbounded-memory.md), and [no write-off ends the loss of those frames](lost-frames-hold-a-silent-source.md).

**Test.** `WithMoreIncompleteWindowsThanARootHolds` in `tests/system/root_guards_test.cpp`, with a limit of 20, and `tests/root/open_windows_test.cpp`.
