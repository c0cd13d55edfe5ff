# A killed sensor with a spool kept its value while it was dead

**Found by.** An independent test of spools and sensors on a running cluster, by a model.

**How it showed.** The program was dead for 4 s, and its next life read a second after it started. The old value was in force throughout. A next life without a spool did the same.

**Cause.** The spool declared the break on the program's first batch. The library's own watermarks passed by it, and a spool says that it resumes, so the first one closed the dead time as watched.
A life without a spool was presumed to resume from the spool's cursor, which it is never given.

**Fix.** The spool is offered each watermark, and sends the declaration in its place while one is owed. The ingest does not count a spool's cursor for sensors that do not say that they resume.

**Weighed.** Declaring the break as soon as the life joins. That is a watermark too, and would pass the readings that a relay has not handed over yet.

**Cost.** None.

**Test.** `SpooledSensors.LeaveAGapWhileKilledThoughTheNextLifeIsSlowToRead`.
