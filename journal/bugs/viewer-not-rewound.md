# After a restore, a returning viewer's total fell without `rewound`

**Found by.** It was a known limit of the design. An independent test of restores, by a model, showed it.

**How it showed.** A viewer had frame 33, with 4,102,950 events in its run. The cluster was restored, and went
on past that number. The viewer's next frame had 297,525.

**Cause.** A viewer resumed by a number alone, and numbers recur.

**Fix.** Each frame has a `mark`, made from its number and the times at which it was made. The page, Python
and the C++ viewer give the last one back, and a gateway that has another frame there answers `rewound`.

**What remains.** A client that gives only a number cannot be told. A restored cluster's files are those of a
stopped one, so it cannot know that it was restored, and the request is the same as that of a viewer of the
new history. Numbers that leap at every start would tell them apart, but a frame's number is its place in the
log.

**Cost.** About 35 bytes in each frame.

**Test.** `LiveStateTest.AViewerWithAFrameOfAnotherHistoryIsToldThoughItsNumberHasRecurred`, and
`test_a_restore_is_noticed_though_the_frame_numbers_have_recurred` in `python/tests/test_gaps.py`.
`test_a_client_that_gives_only_a_number_is_told_of_a_restore`, in `tests/e2e/test_restores.py`, is expected to fail.
