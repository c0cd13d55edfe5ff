# A readout whose spool was refused first ended the healthy standby

**Found by.** An independent test of clients' records under faults, by a model.

**How it showed.** A readout died in an outage, and a standby took over. The first was started again. It failed because its spool had been
passed over, and the standby failed because another source had connected. No readout was left.

**Cause.** A spool was judged by the standing, which came only after its life had replaced the last.

**Fix.** When a life with a spool would replace one that has joined, ingest shows it the standing first, once that is committed. A spool that is
passed over, an old copy, or of an earlier era is refused there. It is judged again on joining.

**Cost.** Such a start takes one more write to the log, and makes the running source open again.

**Test.** `SpoolingBesideAStandby`, in `tests/source/spooling_test.cpp`.
