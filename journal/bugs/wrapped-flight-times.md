# Flights longer than a period gave a false peak, with no warning

Filed as `inputs/wrapped-flight-times`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** At 14 Hz and 78 m, with `longest_flight_time_ms = 111`, a readout counted from the latest
pulse. Silicon's peak at 3.135 angstrom was at 0.575, and `status` found nothing wrong.

**Cause.** The description was trusted, and nothing looked at the times themselves.

**Fix.** A source sends, with each batch, the longest time in one of its blocks. If the description has
flights of a quarter more than a period, and a detector's times stay within one, its ingest reports a problem.
The false peak itself stays: a wrapped time cannot be told from a short one without the choppers' band, which
no description has.

**Cost.** One block is unpacked for each batch. A description that overstates its flights gets the report too.
Sources built on an older library send no sample.

**Test.** `LongFlights.ADetectorWhoseTimesStayWithinOnePeriodIsReported`, in
`tests/ingest/admission_test.cpp`.
The false peak is shown by `test_a_wrapped_time_of_flight_makes_no_false_peak`, which is expected to fail.
