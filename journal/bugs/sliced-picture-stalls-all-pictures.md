# One cell of a sliced histogram with groups stalls every watcher's pictures

**Open.** No count or rate is affected, and no fix has been tried.

**Found by.** Independent test of the gateway's guards, by a model.

**How it shows.** With 100 banks and 3,600 slices, one cell took 1 s and 5.8 MB, and another watcher's image took 0.8 s.

**Cause.** Each picture's header has the divisors of every bank and slice, whatever its view covers. They are worked out on the thread that paints all of the instrument's views.

**What would end it.** Give only the divisors of the view's banks and cells. Clients index those lists by bank and slice, so the header, the page and Python must change together, and a released program must go on working.

**Test.** `test_one_cell_of_a_sliced_histogram_has_only_its_own_divisors`.
