/*
 * Fencing and recovery of one open segment on three log nodes (src/log).
 *
 * A writer appends ENTRIES entries and changes its quorum MOVES times, while nodes restart REBOOTS
 * times in all and a new writer recovers and seals the segment. One node's disk may lose any of its
 * entries at each restart, or to damage. Every step may be delayed for ever, which covers pauses,
 * lost messages and swaps whose outcome is unknown.
 *
 * Rival recoverers need no steps of their own: only the last to claim can seal, and all that the
 * others can do is to fence nodes and to write copies, which here may happen at any time.
 *
 * Each BUG_ switch breaks one rule. model/check expects the checker to find a loss for each.
 */

#define NODES 3
#define NONE 7 /* in place of a boot: the node is not in this quorum, or has not answered */
#define HAS(set, entry) (((set) >> (entry)) & 1)
#define COUNT(test, a) (test(0, a) + test(1, a) + test(2, a))

/* The nodes. Sets of entries are bit masks. All but `disk` is lost in a restart. */
byte boot[NODES], disk[NODES], unsynced[NODES], acknowledged[NODES];
bool fenced[NODES];
byte reboots;
#define WEAK 0 /* The model is symmetric, so any one node will do. */

/* etcd. `listed` is two quorums, each a boot for every node. They are equal if only one is listed. */
byte listed[2 * NODES];
byte settled;
bool claimed, sealed;

/* The old writer. `heard` has the acknowledgements sent to it by the members of `in_use`. */
byte in_use[NODES], heard[NODES];
byte committed, moves;
mtype = { steady, listing, cut_over }
mtype phase = steady;

/* The new writer: each node's latest answer, and how far the segment is safe. */
byte answer_boot[NODES] = NONE;
byte answer_held[NODES], answer_acknowledged[NODES];
byte end;

#define SYNCED(n, e) (in_use[n] != NONE && HAS(heard[n], e))
#define ON_DISK(n, e) HAS(disk[n], e)
#define PRESENT(n, e) HAS(answer_held[n], e)

/* The rule of src/log/verdict.cpp, for entry `end` and quorum q. */
#define IN(n, q) (listed[(q) * NODES + n] != NONE)
#define LACKS(n, q) \
  (IN(n, q) && answer_boot[n] != NONE && !HAS(answer_held[n] | answer_acknowledged[n], end))
#ifdef BUG_TRUSTED_EMPTY_DISK
#define ABSENT(n, q) LACKS(n, q)
#else
#define ABSENT(n, q) (LACKS(n, q) && answer_boot[n] == listed[(q) * NODES + n])
#endif
/* An operator may give up the weak node at any time. */
#define LACKS_OR_GIVEN_UP(n, q) (LACKS(n, q) || (n == WEAK && IN(n, q) && !PRESENT(n, end)))
#define RULED_OUT(q) \
  (COUNT(IN, q) - COUNT(ABSENT, q) < 2 || COUNT(LACKS_OR_GIVEN_UP, q) == COUNT(IN, q))
#ifdef BUG_OLD_QUORUM_IGNORED
#define NEVER_COMMITTED RULED_OUT(1)
#else
#define NEVER_COMMITTED (RULED_OUT(0) && RULED_OUT(1))
#endif

#ifdef BUG_TAIL_NOT_COPIED
#define COPIES_TO_ADOPT 1
#else
#define COPIES_TO_ADOPT 2
#endif
#ifdef BUG_MISSING_FENCE
#define FENCED(n) false
#else
#define FENCED(n) fenced[n]
#endif
#ifdef BUG_RESTARTED_NODE_APPENDS
#define TAKES_APPENDS(n) (in_use[n] != NONE && !FENCED(n))
#else
#define TAKES_APPENDS(n) (in_use[n] == boot[n] && !FENCED(n))
#endif
#ifdef BUG_MISSING_SYNC
#define BEFORE_ACKNOWLEDGING unsynced
#else
#define BEFORE_ACKNOWLEDGING disk
#endif

#define FOR_NODES(steps) steps(0) steps(1) steps(2)

/* An append that is synced but never acknowledged is the same as a copy. */
#define ENTRY_STEPS(n, e) \
  :: d_step { e < ENTRIES && TAKES_APPENDS(n) && !HAS(heard[n], e) -> \
              BEFORE_ACKNOWLEDGING[n] = BEFORE_ACKNOWLEDGING[n] | 1 << e; \
              acknowledged[n] = acknowledged[n] | 1 << e; heard[n] = heard[n] | 1 << e } \
  :: d_step { e < ENTRIES && !HAS(disk[n], e) && !sealed -> disk[n] = disk[n] | 1 << e } \
  :: d_step { n == WEAK && HAS(disk[n], e) -> disk[n] = disk[n] & ~(1 << e) }

#define NODE_STEPS(n) \
  ENTRY_STEPS(n, 0) \
  ENTRY_STEPS(n, 1) \
  :: d_step { reboots < REBOOTS -> \
              reboots++; boot[n]++; fenced[n] = false; acknowledged[n] = 0; unsynced[n] = 0 } \
  :: d_step { claimed && !sealed -> \
              fenced[n] = true; answer_boot[n] = boot[n]; answer_held[n] = disk[n]; \
              answer_acknowledged[n] = acknowledged[n] & ~disk[n] }

/* The first swap of a move lists the nodes' present boots, but for `left_out`, as a second quorum. */
#define LIST_STEP(left_out) \
  :: d_step { phase == steady && moves < MOVES && !claimed -> \
              moves++; phase = listing; settled = committed; \
              for (i : 0 .. NODES - 1) { listed[NODES + i] = (i == left_out -> NONE : boot[i]) }; \
              i = 0 }

active proctype system() {
  byte i;
end_anywhere:
  do
  FOR_NODES(NODE_STEPS)

  :: d_step { committed < ENTRIES && COUNT(SYNCED, committed) >= 2 -> committed++ }
  FOR_NODES(LIST_STEP)
  LIST_STEP(NONE)
  /* The writer may learn that the swap won even after the new writer's claim. */
  :: d_step { phase == listing ->
              phase = cut_over;
              for (i : 0 .. NODES - 1) {
                heard[i] = (in_use[i] == listed[NODES + i] -> heard[i] : 0);
                in_use[i] = listed[NODES + i]
              };
              i = 0 }
  :: d_step { phase == cut_over && !claimed ->
              phase = steady; settled = committed;
              for (i : 0 .. NODES - 1) { listed[i] = in_use[i] };
              i = 0 }

  :: d_step { !claimed -> claimed = true; end = settled }
  :: d_step { claimed && !sealed && end < ENTRIES && COUNT(PRESENT, end) >= COPIES_TO_ADOPT -> end++ }
  :: d_step { claimed && !sealed && NEVER_COMMITTED ->
              sealed = true;
              for (i : 0 .. NODES - 1) {
                answer_boot[i] = NONE; answer_held[i] = 0; answer_acknowledged[i] = 0
              };
              i = 0 }

  /* Nothing committed lies past the seal, even if it commits later. */
  :: sealed && committed > end -> assert(false)
  /* Everything committed or sealed is on some disk. */
  :: (committed > 0 || (sealed && end > 0)) && COUNT(ON_DISK, 0) == 0 -> assert(false)
  :: (committed > 1 || (sealed && end > 1)) && COUNT(ON_DISK, 1) == 0 -> assert(false)
#ifdef WITNESS
  /* Shows that the model gets somewhere: a seal after every kind of event. */
  :: sealed && committed == ENTRIES && moves == MOVES && reboots == REBOOTS -> assert(false)
#endif
  od
}
