# A log node that lost power during a founding held the others up for over 5 s

**Found by** Long runs of the log's simulation at d0987bbf: seed 9104284, one of 5,000.

**How it showed** Nothing committed within 5 s of the last fault. Nothing was lost.

**Cause** With an empty etcd, a log node asks every other what its disk holds. One of those lost power before it answered,
which left the link half open. Links were renewed only every 5 s, which is all the time that a recovery has.

**Wrong guesses** The writer said that fewer than two log nodes answered, while four of six did. Those four shared a rack.
The seed had also drained two hosts, which had no part in it.

**Fix** A silent node is asked on a new link after 2.5 s. The old link is kept for another 2.5 s, since simply renewing
sooner would starve a node whose handshakes are slow, as at the first start of many hosts.

**Test** `ANodeThatLosesPowerWhileItIsAskedIsSoonAskedAgain` in `tests/log/refounding_test.cpp`.
