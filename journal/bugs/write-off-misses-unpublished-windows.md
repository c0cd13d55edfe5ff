# A write-off succeeded, and the run never finished

**Found by.** `test_a_calibration_that_has_lost_one_section_is_written_off`, which failed in CI, and once in 92 runs of an independent study of such tests, by a model.
In that run the roots had changed leader twice, and the nodes' last words were that an entry of timing was in no archive.

**Cause.** The command looked for windows that lack the table among those that a root had published. With no root at work, it found none, and said that all was written off.
[An earlier fix](write-off-needs-a-second-order.md) waits for frames, but gives up silently after 5 s without one, since timing may be silent.
The logs of the first failures are gone, so this is the likely cause and not a proven one. Pausing both roots gives the same last words and the same run that never ends, every time.

**Fix.** The command also reads timing's own windows, from the last published one up to the newest settings. Roots keep an order until counting has passed it, so they need not have published its windows.
With no root, the command now fails and asks for the order again. `archive check` goes by the same orders, so it does not call the loss settled.

**Rejected.** One order for all pulses up to the clearing needs no windows, but would write off those from before the table was loaded, which can be counted.
Failing whenever the frames do not come within 5 s would fail on every instrument whose timing is silent.

**Test.** `test_a_write_off_covers_the_windows_that_no_root_has_published`.

**Cost.** The command waits for the archive to have the settings that cleared the table, which takes about a second.

**Beside it.** `test_a_calibration_outlasts_the_loss_of_entries_between_its_sections` needs a ticket to land between a table's sections. It loaded at most five tables for that, which `--stalls` could outlast. It now loads them until one has.
