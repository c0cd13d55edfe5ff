# After 600 windows without beam, Clear my view counted from pulse 0

**Found by** Independent test of the connectors and clients, by a model.

**How it showed** A new page showed 5,040 counts since its clear, for 1,200.

**Cause** The page took any window without a time for a provisional guess, though windows of skipped IDs have
none either. Finding no other, it fell back on pulse 0.

**Fix** A window says whether it is provisional. Windows without beam are no longer forgotten when it returns.

**Cost** Nothing.

**Test** `web/tests/beam-off.test.ts`, and `web/tests/history.test.ts`.
