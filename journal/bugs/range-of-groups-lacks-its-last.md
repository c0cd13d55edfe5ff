# A range of groups or periods lacked its last

**Found by** an independent test of the clients, by a model.

**How it showed.** `within=(2, 3)` counted only group 2, in a scan and in a preset, so such a run took twice as long.

**Cause.** Curves took a group's number for its centre. Ranges and a histogram's `centres` took the middle of its edges, which is a half more. Curves in turn were a half too low if the edges lay between the numbers.

**Fix.** Everywhere, the centre of such a bin is the mean of the whole numbers that it holds.

**Cost.** A script that wrote `(2, 4)` for groups 2 and 3 now gets group 4 too.

**Tests.** `BinRange.OfGroupsOrPeriodsGoesByTheirNumbers` and `test_a_range_of_groups_goes_by_their_numbers`.
