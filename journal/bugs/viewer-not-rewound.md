# After a restore, a returning viewer's total fell without `rewound`

Filed as `restore/viewer-not-rewound`.

**Found by.** It was a known limit of the design. An independent test of restores, by a model, showed it.

**How it showed.** A viewer had frame 33, with 4,102,950 events in its run. The cluster was restored, and went
on past that number. The viewer's next frame had 297,525.

**Cause.** A viewer resumed by a number alone, and numbers recur.

**First attempt.** Each frame got a `mark`, made from its place and the times at which it was made, and clients give
the last one back. That left every client that gives only a number, such as the Kafka publisher. A restored cluster's
files are those of a stopped one, so it cannot know that it was restored.

**Fix.** It need not know. A frame's number is now its place plus a `leap`, which every commit holds, and each leader
raises the leap to its clock's microseconds. A gateway finds a number's place by searching the frame stream, usually with no
read or one. A number that a leap left out is of another history, and gets `rewound` with the number at which the histories part. If the clock is behind the numbers, the leap rises by a random step, and marks remain for such cases.

**Weighed and dropped.** A list of leaps in the checkpoint would make frames wait for the query engine. A link from each leap to
the one before would break at a lost frame. A count of starts in the high bits would recur after a restore too.
Calling every left-out number foreign would have told 8c0f843's Python package of restores that never were, as it subtracts 50 from the newest.
So the last 100,000 of a leap stand for the frame before it.

**Cost.** An independent test of this change, by a model, found that loops of 8c0f843's Python package can fall silent after a restore, with
only their warning. They forget what they awaited only when a number falls. Sending such a client an old frame again would give it a window twice, so
they must be upgraded or restarted. Numbers have 16 digits. A mark is about 35 bytes of each frame, and a leap 9 of each commit.

**Test.** `test_a_client_that_gives_only_a_number_is_told_of_a_restore` in `tests/e2e/test_restores.py`,
`LiveStateTest.AViewerResumesAcrossLeapsAndIsToldOfANumberThatTheyLeftOut` and `FrameNumbers.FindEveryNumberBesideLostCommits`.
For marks, `LiveStateTest.AViewerWithAFrameOfAnotherHistoryIsToldThoughItsNumberHasRecurred`.
