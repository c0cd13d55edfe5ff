# After a change of banks, the library of f716f8f8 refuses a new client.toml

**Found by** A model that read the code. Another repeated it with that release's program and Python package.

**How it showed** A bank was added. No source of f716f8f8 could then start with the host's `client.toml`, or with a new token's. From reading, a running one would not have taken up new credentials either.

**Cause** A library checks the whole file strictly. It now had `makeups`, and could name added sources in `shares`, `silence_limit_s` and `shares_timing_clock`. `archive_term_entries` is new too.

**Fix** Those keys are written into a table under `[client.sensors]`, where that library takes anything, and are put back when the file is read. So are the parts of added banks and sources.
With both kinds of file, the released program's sources then saved their batches.

**Not chosen** A second file would have to be copied along. The tables `ingests` and `sockets` are not checked either, but programs in other languages read them.

**Cost** Each later key must be set apart too. The released library sees only the first description, so an added source needs a newer one.

**Test** `test_a_new_client_file_has_no_key_or_source_that_f716f8f8_would_refuse`.
