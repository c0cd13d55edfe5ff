# `start_run` named connected sources as absent if their ingest was slow

**Found by.** A lead from earlier work, which had no test.

**How it showed.** With a bank's ingest paused, the answer said that the run starts without that bank.

**Cause.** An ingest that did not answer within 500 ms was taken to have no sources.

**Fix.** Sources are `absent` only if every ingest has answered or is dead. Otherwise they are `perhaps_absent`, which the command line and Python
tell of in other words. The answer waits up to 1 s.

**Test.** `test_a_run_names_no_source_as_absent_for_its_ingests_silence`.
