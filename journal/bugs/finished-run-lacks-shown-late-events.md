# A finished run's `late` lacked events that a frame had shown

Filed as `clients/finished-run-lacks-shown-late-events`.

**Found by** Independent test of the API and the clients, by a model.

**How it showed** In about 4 answers of 10 that came straight after the frame, `late` was one too few.

**Cause** It came from the catalogue alone, which the root writes after the frame.

**Fix** The answer adds the late events that the frame state still holds. They are copied at the moment when
the catalogue is asked for its end, since the frame state may drop them before the catalogue's entry has been
read. `LateEvents::add_to` already ignores what a record has.

**On the way** Waiting for the catalogue instead would have outlasted a client's first try, at every request
while late events keep coming.

**Cost** Nothing.

**Test** `test_a_finished_run_has_every_late_event_that_a_frame_has_shown` in `tests/e2e/test_answers.py`.
