# One cut link between two hosts stopped all saving

**Found by.** An independent test of the core under faults, by a model.

**How it showed.** With the link between two of three hosts cut, the log filled after 80 s, and nothing was
acknowledged until it was mended.

**Cause.** A stream's keepers did not hear each other, so neither knew of two copies. The spare heard both say
that they worked, and did not stand in.

**Fix.** A keeper that does not hear the other does not say that it works.

**Cost.** During such a cut, new entries have three copies.

**Test.** `CopiesTest.TheSpareStandsInForKeepersThatDoNotHearEachOther`.
