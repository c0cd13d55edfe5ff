# With a fast sensor, gateways took gigabytes

Filed as `limits/catch-up-with-readings`.

**Found by** Independent test of the stated limits, by a model.

**How it showed** At 20,400 readings a window each gateway grew by 17 MB/s, and a resumed loop waited half a
minute for its first frame.

**Cause** Frames were limited by number alone: 3,000 in memory, and 1,000 in a reader's buffer or an answer.

**Fix** Each has a limit in bytes too: 64 MiB, 4 MiB and 4 MiB. The first frame came after 1.5 s, and two
gateways together held 230 MiB.

**Cost** With such frames, a viewer that is a few seconds behind reads the log.

**Test** `LiveStateTest.LargeFramesAreHeldAndReadBackByTheirBytes`.
