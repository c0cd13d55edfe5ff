# Reductions and backfills converted wrapped times

**Found by.** An independent check of clients' records, by a model. Comparing the checks of every way to get a histogram then showed the cases of the reload and of planned changes.

**How it showed.** On a 62 m instrument with no band, `histogram add` refused d-spacing, but `halvard reduce` gave a complete histogram with its one peak at 0.5 Å in place of 2.0 Å.
Stating the band in mid-run and then backfilling gave the same false peak. A reload could take the band from a histogram that a command had added, and so could a change that was planned before that command.

**Cause.** `check_time_origin` was asked only of the description at hand: by a gateway for a command, and by the supervisor for the file's own histograms. A reduction checked the rest only at its first pulse.

**Fix.** The coordinator checks the origin of times under every version of the settings that a reduction or a backfill covers, and a trial band's lags too. Ingest alone knows every histogram and planned change, but may read no
table. So it asks `plainly_wraps`, which goes by the stated distances, and refuses such a backfill or change at once.

**A second fix.** A reload or a planned change still got past ingest if only a table, a panel, a DIFC or a motor took the path over the limit. Taking every table's pixels for 40 m away would have refused right orders of short instruments.
Giving the supervisor the list of histograms would have left a race, and the planned changes. So the sender of a change, who can read tables, now names the banks that it makes wrap. Ingest keeps those with the planned change, and checks every histogram against them.
A supervisor lacks the tables that commands have sent. It takes such a bank to be far if the file stops saying what times count from.

**Not done.** `check_reach` still looks only at a reduction's first pulse. It catches a mistaken axis, and an axis may rightly be out of reach for a part of a run.
A recount only repeats what was counted, and needs no check.

**Cost.** A backfill that converts times reads each version of its run's settings once more. `MissingGeometry` stores one more bit, which earlier programs ignore. So they do the field `far_banks` of a command.

**Tests.** `tests/e2e/test_wrapped_times.py`, whose tests of refusals fail without these fixes, and `ALongInstrument.KeepsItsBandWhileAHistogramConvertsTimes`.
