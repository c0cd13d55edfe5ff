# Flights longer than a period gave a false peak, with no warning

Filed as `inputs/wrapped-flight-times`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** At 14 Hz and 78 m, with `longest_flight_time_ms = 111`, a readout counted from the latest
pulse. Silicon's peak at 3.135 angstrom was at 0.575, and `status` found nothing wrong.

**Cause.** The description was trusted, and nothing looked at the times themselves.

**Fix.** A source sends, with each batch, the longest time in one of its blocks. If the description has
flights of a quarter more than a period, and a detector's times stay within one, its ingest reports a problem.
While that lasts, ingest also adds an omission to one batch of each window. So the run's record, the page and the export
say that the times contradict the description, long after `status` has forgotten.

**Why the false peak stayed.** A neutron that flew for a period and 3.5 ms, stamped from the latest pulse, is the same event as
one that flew for 3.5 ms. The bin rule must count the second at 3.5 ms, so it counts both there. Only the choppers' band tells them
apart, and using it is unwrapping. Without `longest_flight_time_ms` such data contradicts nothing, and cannot even be reported.
Refusing a detector that seems to wrap was weighed: it would lose the events of a right one whose description only overstates its flights.

**Cost.** One block is unpacked for each batch. A description that overstates its flights gets the report too.
The first 100 batches of a source's life are not marked.
Sources built on an older library send no sample.

**Test.** `LongFlights.ADetectorWhoseTimesStayWithinOnePeriodIsReported`, in
`tests/ingest/admission_test.cpp`, and `test_a_run_says_that_its_times_of_flight_contradict_the_description`.
`test_a_wrapped_time_of_flight_makes_no_false_peak` was expected to fail. It stated no band, so it could never pass. It now states one,
and checks every bin.

**Ended by** [unwrapping](../unwrapping.md), and by refusing a new description of a long instrument that does not say what its times count from.
The report stays, for a description that says `own_pulse` wrongly.
