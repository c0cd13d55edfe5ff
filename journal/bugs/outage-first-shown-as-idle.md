# An outage was first shown as idle

**Found by** Independent test of the page in a browser, by a model.

**How it showed** Between Live and Stalled came 0.1 to 0.25 s of Idle, with a beam of 0.

**Cause** `live` fell as soon as frames stopped, but the cause came only with the survey of processes, and no
cause means idle.

**Fix** `live` stays true until that survey has answered.

**Cost** A truly idle instrument is called so a survey later.

**Test** "an outage is never shown as idle" in `web/tests/outages.test.ts`.
