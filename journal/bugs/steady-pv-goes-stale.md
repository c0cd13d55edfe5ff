# A steady PV went stale, and a dead one came back

**Found by** Independent test of EPICS and scans, by a model.

**How it showed** A record that was scanned at 10 Hz and stayed at 4.2 K had four gaps in 12 s under `stale_after_s = 2`. One that was no longer processed
came back within a second of each expiry, with an age of 0, and a gate opened on it for 420 of 600 pulses.

**Cause** Both are one mistake: the bridge did not know when a value had been measured. EPICS posts nothing for a steady record. The bridge took each gap
for a value that the cluster had forgotten and sent it again, and ages count from the pulse that lists a reading.

**Fix** The read that tests the IOC four times a second now asks for the record's time. A new time means a new measurement, at the earliest just after the read before.
A reading can state its age, `Reading::age_ns`, and the root counts back by that. A steady value is renewed once a quarter of its lifetime is used up, and a stale one is not sent again.

The same read finds a change within a record's deadband, which used to leave an older value in force. A read may overtake its change, which has the better time, so
another value is taken only if no change has come by the next read. A failed read no longer drops the properties, which EPICS would not have sent again.

**On the way** The first plan was to give the age as the reading's leeway, which needs no new field. That marks a motor at rest as `estimated` in every later run, though no pulse is in doubt.
Ageing every reading by its own time would make each source's clock count, which placing avoids on purpose. So only the first value after a connection goes by the IOC's clock.
In a standstill the root already dates by a reading's own time, and with a shared clock so does the ingest, so the age would have counted twice. Both now leave that time aside if an age is stated.

**Cost** A reading has one more field, which older programs ignore. A sensor with `stale_after_s` has up to four more readings in that time. Its age may be overstated by half a second.
Changes within a deadband are marked `estimated`, over up to three quarters of a second.

**Test** `test_a_steady_pv_is_read_again_only_while_its_record_is_processed`, `test_a_value_within_its_records_deadband_is_followed`, the last five tests of `APv`, and `ASensor.GetsNoNewerByBeingGivenAgain`.
