# With half the hosts silent, healing held back without a word

**Found by.** An independent test of healing, by a model.

**How it showed.** One of two equal racks died. No host said why nothing was replaced, and `hosts_overdue` stayed 0, so the alert could not fire.

**Cause.** A host that hears no majority returned an empty verdict. It also stops the clock that leads to a replacement, so nothing could become overdue.

**Fix.** It names each host that it has not heard for `replace_after_s`, and says how few answer. That time is kept apart from the one that leads to a replacement.

A host that is behind another's places still says nothing. It takes those within seconds, or else reports that its file differs.

**Cost.** None.

**Test.** `Healing.SaysWhyItWaitsWhileHalfTheHostsAreSilent`.
