# A replay gave a bank that the file lacks the whole charge

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** An export from before a bank was retired gave the instrument's first bank a rate of 0, with no note.

**Cause** Events with unknown ids went to the first detector source, and any source that got a group was taken to be live. A bank that shared
its source with one that the file has was likewise live and empty.

**Fix** Presence is worked out for each bank, from the file alone. A source is live if any of its banks is there, and its others are masked.
Unknown ids go to a source that is live, and a note names a group that begins with nothing else.

**Cost** While any bank is missing, the file's ids are read once more before it is played.

**Tests** `test_the_events_of_a_retired_bank_make_no_other_live` and `test_a_bank_with_no_group_is_masked_if_its_source_is_live` in `tests/nexus/test_absent_sources.py`.
