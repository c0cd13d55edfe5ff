/*
 * Fencing and recovery of one open segment on three log nodes (src/storage/log).
 *
 * A writer appends ENTRIES entries and changes its quorum MOVES times, while nodes restart REBOOTS
 * times in all and a new writer recovers and seals the segment. One node's disk may lose any of its
 * entries at each restart, or to damage. Every step may be delayed for ever, which covers pauses,
 * lost messages and swaps whose outcome is unknown.
 *
 * A reader takes an entry once two members of any one quorum say that they have synced it, whatever
 * the writer knows. It needs no state here: it may hear of every acknowledgement, at any time.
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
/* The least `from` that a writer can give this boot: its earlier ones were sent nothing from there. */
byte succeeds_from[NODES];
#define WEAK 0 /* The model is symmetric, so any one node will do. */

/* etcd. Quorums are numbered up to `moves`, and each is a boot for every node. Those before `oldest`
 * have been dropped. */
byte quorum[3 * NODES];
byte moves, oldest, settled;
bool claimed, sealed;

/* The old writer. For each quorum, `sent` counts the entries that may be on their way to it, and
 * `heard` has what each member has acknowledged, in it or in an earlier one. */
byte in_use, sent[3], heard[3 * NODES];
byte committed;

/* The new writer: each node's latest answer, and how far the segment is safe. */
byte answer_boot[NODES] = NONE;
byte answer_held[NODES], answer_acknowledged[NODES], answer_succeeds_from[NODES];
byte end;

#define AT(q, n) ((q) * NODES + n)
#define SYNCED(q, e) \
  (HAS(heard[AT(q, 0)], e) + HAS(heard[AT(q, 1)], e) + HAS(heard[AT(q, 2)], e) >= 2)
#ifdef BUG_READER_MIXES_QUORUMS
#define ANY_HEARD(n, e) HAS(heard[AT(0, n)] | heard[AT(1, n)] | heard[AT(2, n)], e)
#define READ(e) (COUNT(ANY_HEARD, e) >= 2)
#else
#define READ(e) (SYNCED(0, e) || SYNCED(1, e) || SYNCED(2, e))
#endif
#define ON_DISK(n, e) HAS(disk[n], e)
#define PRESENT(n, e) HAS(answer_held[n], e)

/* The rule of src/storage/log/recovery_rule.cpp, for entry `end` and quorum q. */
#define IN(n, q) (quorum[AT(q, n)] != NONE)
#define LACKS(n, q) \
  (IN(n, q) && answer_boot[n] != NONE && !HAS(answer_held[n] | answer_acknowledged[n], end))
#ifdef BUG_TRUSTED_EMPTY_DISK
#define ABSENT(n, q) LACKS(n, q)
#else
#define ABSENT(n, q) \
  (LACKS(n, q) && (answer_boot[n] == quorum[AT(q, n)] || end >= answer_succeeds_from[n]))
#endif
#ifdef BUG_SUCCESSION_FROM_COMMIT_POINT
#define NEVER_SENT committed
#else
#define NEVER_SENT sent[in_use]
#endif
/* An operator may give up the weak node at any time. */
#define LACKS_OR_GIVEN_UP(n, q) (LACKS(n, q) || (n == WEAK && IN(n, q) && !PRESENT(n, end)))
#define RULED_OUT(q) \
  (COUNT(IN, q) - COUNT(ABSENT, q) < 2 || COUNT(LACKS_OR_GIVEN_UP, q) == COUNT(IN, q))
#ifdef BUG_OLD_QUORUM_IGNORED
#define NEVER_COMMITTED RULED_OUT(moves)
#else
#define CLEARED(q) (q < oldest || q > moves || RULED_OUT(q))
#define NEVER_COMMITTED (CLEARED(0) && CLEARED(1) && CLEARED(2))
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
#define TAKES_APPENDS(n, q) (IN(n, q) && !FENCED(n))
#else
#define TAKES_APPENDS(n, q) (quorum[AT(q, n)] == boot[n] && !FENCED(n))
#endif
#ifdef BUG_QUORUM_DROPPED_EARLY
#define MAY_DROP(q) true
#else
#define MAY_DROP(q) (committed >= sent[q])
#endif
#ifdef BUG_MISSING_SYNC
#define BEFORE_ACKNOWLEDGING unsynced
#else
#define BEFORE_ACKNOWLEDGING disk
#endif

#define FOR_NODES(steps) steps(0) steps(1) steps(2)

/* What a member acknowledges also counts in each later quorum that names the same boot. */
#define APPEND_STEP(n, e, q) \
  :: d_step { e < sent[q] && TAKES_APPENDS(n, q) && !HAS(heard[AT(q, n)], e) -> \
              BEFORE_ACKNOWLEDGING[n] = BEFORE_ACKNOWLEDGING[n] | 1 << e; \
              acknowledged[n] = acknowledged[n] | 1 << e; \
              for (i : q .. moves) { \
                heard[AT(i, n)] = heard[AT(i, n)] | (quorum[AT(i, n)] == quorum[AT(q, n)]) << e \
              }; \
              i = 0 }

/* An append that is synced but never acknowledged is the same as a copy. */
#define ENTRY_STEPS(n, e) \
  APPEND_STEP(n, e, 0) \
  APPEND_STEP(n, e, 1) \
  APPEND_STEP(n, e, 2) \
  :: d_step { e < ENTRIES && !HAS(disk[n], e) && !sealed -> disk[n] = disk[n] | 1 << e } \
  :: d_step { n == WEAK && HAS(disk[n], e) -> disk[n] = disk[n] & ~(1 << e) }

#define NODE_STEPS(n) \
  ENTRY_STEPS(n, 0) \
  ENTRY_STEPS(n, 1) \
  :: d_step { reboots < REBOOTS -> \
              reboots++; boot[n]++; fenced[n] = false; acknowledged[n] = 0; unsynced[n] = 0; \
              succeeds_from[n] = NEVER_SENT } \
  :: d_step { claimed && !sealed -> \
              fenced[n] = true; answer_boot[n] = boot[n]; answer_held[n] = disk[n]; \
              answer_acknowledged[n] = acknowledged[n] & ~disk[n]; \
              answer_succeeds_from[n] = succeeds_from[n] }

/* The first swap of a move lists the nodes' present boots, but for `left_out`, as a new quorum. */
#define LIST_STEP(left_out) \
  :: d_step { in_use == moves && moves < MOVES && !claimed -> \
              moves++; settled = committed; \
              for (i : 0 .. NODES - 1) { \
                quorum[AT(moves, i)] = (i == left_out -> NONE : boot[i]); \
                heard[AT(moves, i)] = (i == left_out -> 0 : acknowledged[i]) \
              }; \
              i = 0 }

active proctype system() {
  byte i;
end_anywhere:
  do
  FOR_NODES(NODE_STEPS)

  :: d_step { sent[in_use] < ENTRIES -> sent[in_use]++ }
  :: d_step { committed < ENTRIES && SYNCED(in_use, committed) -> committed++ }
  FOR_NODES(LIST_STEP)
  LIST_STEP(NONE)
  /* The writer may learn that the swap won even after the new writer's claim. */
  :: d_step { in_use < moves -> in_use++; sent[in_use] = sent[in_use - 1] }
  :: d_step { oldest < in_use && MAY_DROP(oldest) && !claimed -> oldest++; settled = committed }

  :: d_step { !claimed -> claimed = true; end = settled }
  :: d_step { claimed && !sealed && end < ENTRIES && COUNT(PRESENT, end) >= COPIES_TO_ADOPT -> end++ }
  :: d_step { claimed && !sealed && NEVER_COMMITTED ->
              sealed = true;
              for (i : 0 .. NODES - 1) {
                answer_boot[i] = NONE; answer_held[i] = 0; answer_acknowledged[i] = 0;
                answer_succeeds_from[i] = 0
              };
              i = 0 }

  /* Nothing committed or read lies past the seal, even if that happens later. */
  :: sealed && (committed > end || READ(end)) -> assert(false)
  /* Everything read or sealed is on some disk. */
  :: (READ(0) || (sealed && end > 0)) && COUNT(ON_DISK, 0) == 0 -> assert(false)
  :: (READ(1) || (sealed && end > 1)) && COUNT(ON_DISK, 1) == 0 -> assert(false)
#ifdef WITNESS
  /* Shows that the model gets somewhere: a seal after every kind of event. */
  :: sealed && committed == ENTRIES && moves == MOVES && reboots == REBOOTS -> assert(false)
#endif
  od
}
