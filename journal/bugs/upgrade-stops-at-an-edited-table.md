# An upgrade stopped halfway if a pixel table had been edited

**Found by** A reading of the code of rolling upgrades, by a model.

**How it showed** A calibration table was edited and not reloaded. `halvard upgrade` restarted the first host, whose new `halvard up` reported that its edit waited for a reload.
The status was then never clean, and the command gave up with the hosts on two programs. If the table was gone or unreadable, the new `halvard up` could not start at all.

**Cause** Before a restart, each host checked that its facility file was unchanged, but not the tables that the file names.

**Fix** A host keeps a checksum of each of those files, and `upgrade` and `reboot` refuse before they touch any host.

**Cost** Each table is read once more at each reload, and at each of these commands.

**Test** `test_no_host_is_restarted_while_a_pixel_table_is_edited_or_gone`.
