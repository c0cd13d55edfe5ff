# `draft` wrote a description that `check` refuses

Filed as `connectors/draft_is_refused`.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** For a bank at 90 degrees, 20 m from the moderator, at 60 Hz, the d-spacing axis was out of
reach.

**Cause.** It always ran to 10 angstrom. The wavelength axis was rounded up to a whole angstrom and left out
the way from the sample, so it could be refused too.

**Fix.** Each axis ends where the longest flight does in the pixel that reaches furthest, and d-spacing at 10
at most.

**Cost.** None.

**Test.** `test_the_drafts_axes_end_where_the_flights_do`, in `tests/nexus/test_places.py`.
