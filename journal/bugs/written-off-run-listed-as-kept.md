# A written-off run was listed as `kept`

**Found by.** An independent test of changes to the archive and the hosts, by a model.

**How it showed.** Two archive disks were lost, with events and with the catalogue of runs. After the write-off,
`run list` showed the harmed runs as `kept` until the gateways restarted.

**Cause.** The write-off cannot add its note to a record that is lost. Gateways went on answering from the records that
they had read earlier, and from the runs that they had seen finish.

**Fix.** A write-off that finds such a record raises a count, `outdatings`, which every later entry of the catalogue
carries. Whoever sees it rise forgets the entries that it has read. The list names a run with a lost record as that,
even if the gateway saw it finish. Nothing is written over the lost records, so they return with a restored archive.

**Cost.** One more field in the catalogue's entries. The gateways' copies of lost records go at the write-off, not at
their next restart. `archive delete --run` still refuses a run whose record is lost.

**Test.** `test_a_written_off_run_whose_record_is_lost_is_not_listed_as_kept`.
