# `GET logs` for pulses to come gave no answer

**Found by.** A lead from an independent test, by a model.

**How it showed.** The request waited until its client gave up, and took one of the instrument's places for downloads meanwhile.

**Cause.** It read frames until it met the one with its first pulse.

**Fix.** It answers 503 at the end of the frames that there are. Python tries again after that.

**Test.** `test_logs_of_pulses_to_come_are_refused_for_now`.
