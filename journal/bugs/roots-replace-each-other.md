# Roots replaced each other when the log, or every process, was slow

**Found by** Two simulated tests, which failed once other changes had drawn different delays from their seeds.

**How it showed** With syncs of up to 0.7 s, 3 of 16 seeds had five or six takeovers in 10 s, and nothing was
committed meanwhile. With every process up to 30 ms late, 2 of 16 had a takeover.

**Cause** A lost lead was meant to double a root's waits, but added only their least value. A leader learnt nothing
from its own slow commits. And a standby learnt of its own slowness only when it was about to take over.

**Fix** The waits double, and that for the log becomes at least twice what the root itself had waited for a commit. A
standby times one of its own timers in each window. Of 24 seeds, none now has over two takeovers with slow disks, or
any with slow processes.

**Wrong guesses** That opening the stream was the slow part: more time for it left five of 24 seeds over three
takeovers. Doubling alone left three.

**Cost** For some seconds after it lost the lead with summaries uncommitted, a root waits up to 2 s for a leader whose
summaries do not commit.

**Test** `WhileEveryDiskIsSlow.TheRootsDoNotKeepReplacingEachOther` and
`AStandby.LeavesTheLeaderAloneWhileEveryProcessIsSlow`.
