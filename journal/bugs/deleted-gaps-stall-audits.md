# Deleted events between runs stalled audits, and could end a backfill

**Found by** Independent test of the core under faults, by a model.

**How it showed** After `archive delete --outside-runs`, twelve short runs that awaited their audits got one
every 10 s.

**Cause** A replay reads through a few windows that nobody wants, rather than start again. At a deleted one it
waited until it was taken for stalled. The same test also showed from the code that a deletion which had only been
read ahead was blamed for any stall of 10 s, so that the replay of a kept window was given up. A unit test
showed that too.

**Fix** A deletion is told only when its window is next. If nobody wants that window, the replay starts again
behind it at once.

**Cost** Nothing.

**Test** `AReplayer`, in `tests/tree/replayer_test.cpp`.
