# A late answer made a safe piece count as gone

`LastingLosses.PiecesPassFullArchivers` failed when a change to [the archivers' pace](paced-archivers-delay-frames.md) drew other delays from its seed. A reader said that a pulse's events were
"on no log node, and in no archive", while the test found two copies of every event. We first took it for a loss that the change had caused.

A reader asks the keepers, then the stripe's planned archivers, and the other archivers only once nobody owes it an answer. If a planned one was late, the hedge found nobody to ask, and set the timer
for the next round. When the answer came, that timer kept the reader from asking further. The round then ended with no answer owed and nobody unsure, which counted as gone.
The archivers that had stood in, and had the piece, were never asked. No count was wrong, but a reduction gives up on such a report. 14da856 has the same code.

A round now ends only when no host is left to ask. `PieceFetcher.ALateAnswerDoesNotKeepAStandInFromBeingAsked` scripts the case.
