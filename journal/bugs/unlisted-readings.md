# A complete frame listed 1 of its window's 4,200 readings

Filed as `limits/unlisted-readings`.

**Found by.** It was a known weakness. An independent test of limits, by a model, showed it far below the limit.

**How it showed.** An instrument described 64 sources of sensors, and one of them sent 4,200 readings in a window.
The frame was marked complete, and listed only the last.

**Cause.** A frame must fit one entry, so it lists at most 262,144 readings. Each described source got an equal part of
that, used or not. The promise of complete frames had been reworded to allow for it.

**Fix.** The limit holds for the frame as a whole. A frame that still cannot list them all says how many it leaves out, and `GET readings` gives them all in
pages, from their sources' streams. Python and `halvard watch --json` fetch those before they give the frame. The promise has its first wording again.

**Failed attempt.** At first such a frame was served as written off, so its window never became complete, and only the export had its readings.

**Weighed, and not built.** Refusing them at ingest would lose readings, since a stretch that timing skips may be of any length. A higher limit only moves it:
an entry holds 240 MiB, and each reading is in it twice. A gateway that put them all in the frame would hold every later frame behind a read and a message of any size.
Streaming that message would bound the gateway's memory, but a read that failed half way could only end the connection, and a viewer that resumed would meet the same frame again.

**Still open.** The frame itself, as the API and the WebSocket give it, still lists only some. Their users must ask for the pages when
`unlisted_readings` is not 0. The page shows each sensor's last, which is listed. `test_a_complete_frame_itself_lists_any_number_of_readings` is expected to fail.

**Cost.** A root may hold up to the limit for each source.

**Test.** `tests/root/composer_readings_test.cpp`, `test_a_frame_lists_any_number_of_readings` and `test_watch_lists_any_number_of_readings` in `tests/e2e/test_doubtful_sources.py`, and
`test_the_readings_that_a_frame_cannot_list_come_in_pages_and_in_the_export` in `tests/e2e/test_gaps.py`.
