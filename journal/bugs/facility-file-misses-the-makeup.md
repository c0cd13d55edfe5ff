# After a change of banks, the archive's commands failed with a facility file

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A bank or monitor had been added or retired, and `HALVARD_CLUSTER` named the facility file. `archive delete` and `archive write-off` failed after 30 s, blaming a stopped cluster. `archive check` named no harmed run, and once looked for a stripe that did not exist. A host's `client.toml` worked.

**Cause.** The edited file passed for the first description, with other stripes and source numbers. So the commands stopped at the first frame of a later makeup.

**Fix.** They fetch the description of each instrument that has changed from a host that knows its newest makeup, and read the file as a host does. `recount` and `export` already took theirs from the archivers.

**Rejected.** Doing so whenever a facility file is read. Sources need the file's own sensors, and `status` would fetch every pixel table.

**Cost.** With a facility file, these commands ask the hosts once more. After such a change they need room for the pixel tables in the temporary folder.

**Test.** `test_the_archive_is_looked_after_by_the_edited_facility_file`.
