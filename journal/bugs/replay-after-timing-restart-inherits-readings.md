# A replay after a restart of timing kept earlier readings in force

**Found by** Independent test of the clients and connectors, by a model.

**How it showed** A file with no temperature was exported with the 300 K of the file before.

**Cause** `replay` took a source with no watermark for one that had never sent anything. After a restart every source looks so.

**Fix** That holds only in the first era.

**Cost** Nothing.

**Test** `test_a_run_has_no_readings_from_before_a_restart_of_timing`.
