# With too few hosts, a dead one got work back before a live one

**Found by.** An independent test of healing, by a model, from reading the code.

**How it showed.** If a file leaves fewer than three working hosts, a drained one gets work again. That was the last in the list, even if healing had replaced it and another was only drained.

**Fix.** One that has not been replaced comes first. It cost nothing.

**Test.** `Healing.ADrainedHostGetsWorkBackBeforeAReplacedOne`.
