# The page offered to sign off a healthy timing source

**Found by** Independent test of the page in a browser, by a model.

**How it showed** With both ingests or two log nodes paused, every source was "absent" or late, with a button
that would cut it off.

**Cause** A source of which no ingest reported was taken as absent, and lateness was put down to the source
whatever else was down.

**Fix** Such a source is unknown. Lateness is laid at a source's door, and the button offered, only while an
ingest and the log's quorum answer. Health names each process once.

**Cost** Nothing.

**Test** "a source is not blamed, or offered for signing off, while nothing can be saved" in
`web/tests/outages.test.ts`.
