# An export with ids from 2^31 did not load in scippnexus

**Found by.** A second independent test of the connectors, by a model.

**How it showed.** A bank with `first_id = 3000000001` gave "Duplicate group labels". A veto mask of all ones
loaded as 0x7fffffff.

**Cause.** scippnexus loads uint32 as int32, and clamps.

**Fix.** Ids are stored as int64 if the instrument has any from 2^31, and for the events that are kept apart
if the source had unknown ids. Veto bits and masks always are.

**Cost.** Such events take 12 bytes for 8.

**Test.** `test_numbers_from_two_to_the_31st_are_not_stored_as_uint32`, in
`tests/nexus/test_export_faults.py`.
