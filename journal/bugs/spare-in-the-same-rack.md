# A spare put two of three copies in one rack

Filed as `hosts/spare-in-the-same-rack`.

**Found by** Independent test of changes of hosts, by a model.

**How it showed** With one of six hosts down, five of seven streams had two copies in one rack. When that rack
lost power they could not be opened, though two racks were running.

**Cause** Only a stream's first three nodes were chosen by rack. Spares came in the order of a hash.

**Fix** Each next member is the first that shares a rack with fewest of those chosen, among nodes that are
equally fit. The same goes for a lost node's place in old segments. The racks take turns among the spares,
since only eight nodes follow a stream and none of those might be in the rack that is wanted.

**On the way** At first a node that was late always gave way, and on a busy machine the bug showed again. The
third member is now chosen by rack even if it is late, since no commit waits for it.

**Cost** Two members still shared a rack while all of another was away, or two racks were late.
[One rule for racks](../one-rule-for-racks.md) ended that.
Pieces had [the same mistake](spare-piece-ignores-racks.md).

**Test** `ThreeRacksTest`.
