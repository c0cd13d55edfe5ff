# `run stop` advised giving up a source that was not at fault

**How it showed** While a run waited, `halvard run stop` offered `halvard source close`, which gives data up, in two cases where that was no cure:

- Two of the source's three log nodes were down.
- Timing had closed the run's last pulse and then fallen silent, and a bank was behind. It offered to close timing, and did not name the bank.

**Cause** It withheld the offer only if an ingest reported trouble with the stream. An ingest does so only while the source is connected to it, and a source leaves an ingest that saves nothing.
And it went by the newest frame, which names only timing while that is silent.

**Fix** While two or more log nodes are down it names those, and says not to close the source yet. It does not work out whether they are the source's own, since streams move, and a
wrong guess would lose data. Nor is a source offered whose stream is being opened. Once the run's last window has a frame, provisional frames are passed over.

**What failed** A first test also killed both ingests. On a busy machine that left timing stuck once, probably because its stream had moved onto the two paused nodes.

**Test** `test_nobody_is_told_to_close_a_source_while_its_log_nodes_are_down`. It also passed with seven other pairs of nodes paused.
