# A write to a busy command PV was dropped

**Found by** Independent test of EPICS and scans, by a model.

**How it showed** PAUSE, RESUME and PAUSE during a 2 s outage left the run counting, with no alarm.

**Cause** A record stayed active until its command was done. EPICS only notes that an active record is to be processed again, and by then the completion had reset its value.

**Fix** Commands' records have a processing routine of their own, and are never active. Each write is queued at once, and a start takes the settings of that moment.
Only the forward link, which ends a client's wait, is put off. An alarm lasts until a later write succeeds.

**On the way** Keeping the value for the second processing would pass the finder's case. But three writes would still become two, and PAUSE, PAUSE, RESUME would act as PAUSE, RESUME, PAUSE.
The first version told an awaited write by `PUTF`. EPICS's source showed that it sets that for both kinds, so it goes by the request's `wasProcessed`.

**Cost** It relies on that flag, which is in a public header but is meant for the request's owner. Of two clients that both wait on one PV, EPICS still lets the second in only when the first is done.

**Test** `test_writes_to_busy_commands_act_in_order_with_the_settings_of_their_time`.
