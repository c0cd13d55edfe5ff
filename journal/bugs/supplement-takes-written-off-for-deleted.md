# A supplement takes written-off late events for deleted ones

This is open. No fix has been tried, and no test pins it yet.

**Found by.** An independent test of the fixes to deletions and exports, by a model. It showed 2 times of 2, and not without its trigger.

**How it shows.** Run 1 is filed and deleted, and then gains 777 late events while the folder for files is unavailable. Both copies of them are lost, and written off.
When the folder returns, the exporter writes an empty supplement, which counts as whole. If the copies are then restored, `archive delete --run 1` destroys all 777 without `--yes`.

**Cause,** from reading. `read_late` refuses to go on without written-off events only if the run is not deleted. For a deleted run it counts them as gone.

**A likely fix.** Count as gone only those whose entries bear a deletion's mark, whatever the state of the run.
