# The draft of an export spread one source's gap to others

**Found by.** An independent test of the connectors, by a model. The case was rebuilt from a short description.

**How it showed.** Of nine banks, one was live. Replayed on the export's draft, the run had no counts. The
name was first read as a gap between tubes being spread evenly, but such a bank already gets a table with its
true places.

**Cause.** `draft` put more than eight banks on eight sources, and a source is not live wherever one of its
banks was not.

**Fix.** An export's banks keep their own sources.

**Cost.** None.

**Test.** `test_the_draft_of_an_export_spreads_no_sources_gap_to_another`, in
`tests/nexus/test_absent_sources.py`.
