# The root commits its bins, and gateways read the log

## The problem

The starting design had the root commit a small summary (sequence number, window, frontier) and then
send the bins to the gateways itself. Writing out the failure cases showed what that needs:

1. A root that dies between its commit and its send leaves a frame whose bins nobody has. They must be
   rebuilt through the tree, for exactly the shares that the commit names.
2. A new root must rebuild every incomplete window before it can correct one, and until then it must
   publish at the committed counts without having them.
3. The standby needs the run totals, so it either doubles the tree's load or restores them from 200
   snapshots at takeover, inside a budget of about 200 ms.
4. A gateway that restarts needs the totals from a root, and a way to join them to the live frames.
5. A past window needs a replay through the tree.

That is five recovery protocols, each with its own way to add a delta twice.

## The option taken

Put the delta's bins into the commit. The frame stream then holds everything, and the state of an
instrument is a fold over it (`Book::apply`, plus adding the bins to totals). The leader, the standby
and every gateway run the same `Follower`. All five cases become "read the stream from an offset".
There is no root-to-gateway protocol at all, so a frame cannot be shown before it is committed.

The root does not even decode the bins on the way: each merger's sum goes into the commit as it came.
Sums never cross sources, so a silent source costs the others nothing.

The summary-only design was not built. It was rejected on the count of protocols, not on a measurement.

## What it costs

The frame stream adds bytes to the log and to the archive; `docs/performance.md` has the share.

The workers' barrier snapshots no longer restore a root. They remain what a restarted worker resumes
from, and they give the audit at the end of each run: a second, separately kept sum of the same deltas.
That audit is what catches the planted replay from a wrong offset.

## Windows are cut once

For the same reason, the timing stream's writer cuts the windows and records them. The first sketch had
every reader derive windows from pulses, watermarks and commands. A jump in pulse IDs made that depend
on which watermarks a reader had seen together, and on where it had started reading. A recorded window
cannot be disagreed about, and a reader needs one small message a window instead of six.

Between machines, waiting for the bins proved too dear: see [summary-before-bins.md](summary-before-bins.md).
