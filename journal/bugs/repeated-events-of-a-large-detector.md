# Two versions of a large detector's events both counted

Filed as `inputs/repeated-events-of-a-large-detector`.

**Found by.** An independent test of inputs that other software has misread, by a model.

**How it showed.** `events` and `events_corrected` of a 512 x 512 detector gave 40,000 counts for 20,000.

**Cause.** A tenth of the first 10,000 ids had to coincide, which they do not by chance among so many pixels.

**Fix.** Eight common ids among the first 100,000 events are enough. So are two groups of one NXdetector whose
ids lie among each other.

**Cost.** Two interleaved readouts of one NXdetector must be named with `--events`.

**Test.** `test_two_accounts_of_a_large_detector_need_a_choice`, in `tests/nexus/test_fit.py`.
