# Gateways gave different answers for one past range

Filed as `clients/past-range-differs-by-gateway`.

**Found by** Two independent tests, by models: of the clients (`past-range-differs-by-gateway`), and of the
clients' record under faults (`gateways-differ-on-a-past-range`).

**How it showed** For a range in which a histogram was added, rebinned and removed, a restarted gateway gave
404 or the older binning.

**Cause** It looked up the settings at the range's two ends, and for the middle went by what it happened to
remember.

**Fix** `walk_back` goes from the range's end through every version, and halves each gap in which another
could lie. The mask of a sum had that search already, and now shares it. `since` with a `binning` takes the
same way.

**Cost** A few more reads of the log. A binning that lies over 127 changes of settings before the range's end
gets 400, from every gateway alike.

**Test** `test_a_new_gateway_finds_a_binning_in_the_middle_of_a_range` in `tests/e2e/test_answers.py`.
