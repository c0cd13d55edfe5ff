/*
 * One log entry and one piece, on five log nodes in three racks (src/model/racks).
 *
 * log.pml and pieces.pml have three nodes that fail apart. This checks the choice of those nodes:
 * which may form a quorum, whose copies a recovery adopts, and whose receipts list a piece. Every
 * step may be delayed for ever, which covers any split. At any moment one rack is lost for good.
 * The entry and the piece share no state, so each run has one of them.
 *
 * With no switch it must pass. WITNESS and each BUG_ switch must fail.
 */

/* Sets of nodes are bit masks. Nodes 0 and 1 share a rack, and so do 2 and 3. */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define RACK(r) ((3 << 2 * (r)) & 31)
#define MEETS(set, r) (((set) & RACK(r)) != 0)
#define RACKS(set) (MEETS(set, 0) + MEETS(set, 1) + MEETS(set, 2))

byte lost;
byte draft, quorum;       /* The quorum that the writer is choosing, and the one in the chain. */
byte entry, piece;        /* The nodes that have synced each. */
byte fenced;
bool committed, adopted, sealed, listed;

#ifdef BUG_QUORUM_IN_ONE_RACK
#define IS_QUORUM(set) (SIZE(set) >= 2)
#else
#define IS_QUORUM(set) (SIZE(set) >= 2 && RACKS(set) == SIZE(set))
#endif
#ifdef BUG_TAIL_COPIED_WITHIN_A_RACK
#define MAY_ADOPT(set) (SIZE(set) >= 2)
#else
#define MAY_ADOPT(set) (RACKS(set) >= 2)
#endif
#ifdef BUG_PIECE_IN_ONE_RACK
#define MAY_LIST(set) (SIZE(set) >= 2)
#else
#define MAY_LIST(set) (RACKS(set) >= 2)
#endif
/* The rule of src/storage/log/recovery_rule.cpp, when these nodes have answered. */
#define RULED_OUT(answered) (SIZE(quorum & ~((answered) & ~entry)) < 2)

#define NODE_STEPS(n) \
  :: d_step { quorum == 0 && piece == 0 && SIZE(draft) < 3 && !HAS(draft | lost, n) -> \
              draft = draft | BIT(n) } \
  :: d_step { HAS(quorum & ~fenced & ~lost, n) -> entry = entry | BIT(n) } \
  :: d_step { quorum != 0 && !HAS(lost, n) -> fenced = fenced | BIT(n) } \
  :: d_step { HAS(fenced & ~lost, n) && (entry & fenced & ~lost) != 0 && !sealed -> \
              entry = entry | BIT(n) } \
  :: d_step { (draft | quorum) == 0 && !HAS(lost, n) -> piece = piece | BIT(n) }

/* A copy that is lost after it has answered still counts, but its partner is then in another rack. */
#define LOSE(r) :: d_step { lost == 0 -> lost = RACK(r) }

active proctype system() {
end_anywhere:
  do
  NODE_STEPS(0) NODE_STEPS(1) NODE_STEPS(2) NODE_STEPS(3) NODE_STEPS(4)
  LOSE(0) LOSE(1) LOSE(2)

  /* log.pml checks moves while entries are under way. */
  :: d_step { IS_QUORUM(draft) -> quorum = draft; draft = 0 }
  :: d_step { SIZE(entry & quorum) >= 2 -> committed = true }
  :: d_step { !sealed && MAY_ADOPT(entry & fenced) -> adopted = true; sealed = true }
  :: d_step { !sealed && fenced != 0 && RULED_OUT(fenced) -> sealed = true }
  :: d_step { MAY_LIST(piece) -> listed = true }

  /* What is saved outlasts the rack, and so can be read while that is only cut off. */
  :: (committed || adopted) && (entry & ~lost) == 0 -> assert(false)
  :: listed && (piece & ~lost) == 0 -> assert(false)
  :: committed && sealed && !adopted -> assert(false)
  /* The two racks that are left can always find the stream's end. */
  :: quorum != 0 && (entry & ~lost) == 0 && !RULED_OUT(~lost) -> assert(false)
#ifdef WITNESS
  /* Shows that the model gets somewhere: two members commit, one is lost, and a recovery ends. */
  :: committed && adopted && SIZE(quorum) == 2 && (quorum & lost) != 0 &&
     (fenced & lost) == 0 -> assert(false)
#endif
  od
}
