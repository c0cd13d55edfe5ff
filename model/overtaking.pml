/*
 * Fresh pulses overtake a source's backlog, in the source's own stream. This is the design of
 * journal/alternatives/live-first.patch.
 *
 * A source that is far behind sends a copy of each fresh pulse, once the program has closed it. Its
 * batches still go in order, with the watermark and the cursor, and without the events whose copy
 * is saved. Ingest records the copied pulses as one range ahead of the watermark. The root counts
 * that range ahead of its frontier, and calls windows complete only in order.
 *
 * A window is one pulse, and a pulse is two batches, of which the second closes it. Any step may
 * wait for ever, and ingest may refuse any copy. A takeover cuts what has not committed. The source
 * may die, and then resumes from its cursor or declares a loss. An operator may close it, and it
 * then sends the closed pulses as late, as a spool does. It leaves out pieces (pieces.pml), roots'
 * takeovers (summaries.pml), shares, sensors and timing.
 *
 * With no switch it must pass. WITNESS and each BUG_ switch must fail.
 */
#ifndef PULSES
#define PULSES 3 /* at most 4 */
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#define FLIGHT 2
#define BATCHES (2 * PULSES)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define BETWEEN(a, b) ((BIT(b) - 1) & ~(BIT(a) - 1))
#define BOTH(pulse) (3 << 2 * (pulse))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* `saved` and `late` are sets of batches, and `lost` one of pulses. `closed` is the watermark that
 * ingest goes by, and `passed` the source's own. The pulses from `begin` to `end` are saved ahead. */
typedef Stream { byte cursor, closed, passed, begin, end, saved, late, lost }
Stream tip, firm; /* As appended, and as committed. */
#define IS_AHEAD(s, pulse) (s.begin <= (pulse) && (pulse) < s.end)
#define RECORDED(s) (IS_AHEAD(s, s.closed) -> s.end : s.closed)

/* The source. Each parcel has a batch, or for a copy a pulse. */
mtype = { heavy, light, loss, copy, first_copy };
mtype kind[FLIGHT];
byte item[FLIGHT], refused, queued, appended, committed;
byte given, numbered; /* How many of its batches. */
byte from, sent, saved; /* As in `Overtaker`. */
bool running;
byte gone;   /* The batches before this died with an earlier life. */
byte told;   /* The batches that have had the outcome "saved". */
byte faults;

/* The root. */
byte frontier, ahead_begin, ahead_end, counted, whole, live;
bool overtook;
byte i; /* Scratch, and 0 between steps. */

inline assign(a, b) {
  a.cursor = b.cursor; a.closed = b.closed; a.passed = b.passed; a.begin = b.begin; a.end = b.end;
  a.saved = b.saved; a.late = b.late; a.lost = b.lost
}
/* Each event is in one place. A whole frame has just its window's, and its charge only with all. */
inline check() {
  assert((firm.saved & firm.late) == 0);
  assert((told & ~(firm.saved | firm.late)) == 0);
  for (i : 0 .. PULSES - 1) {
    if
    :: HAS(whole, i) ->
       assert((counted & BOTH(i)) == (firm.saved & BOTH(i)));
       assert(HAS(live, i) == !HAS(firm.lost, i));
       assert(!HAS(live, i) || (counted & BOTH(i)) == BOTH(i))
    :: else
    fi
  }; i = 0
}
inline save(batches) { assert((tip.saved & (batches)) == 0); tip.saved = tip.saved | (batches) }
inline lose(pulses) {
#ifdef BUG_LOSS_COVERS_COPIES
  tip.lost = tip.lost | (pulses)
#else
  tip.lost = tip.lost | ((pulses) & ~BETWEEN(tip.begin, tip.end))
#endif
}
inline count(pulse) {
  assert(!HAS(whole, pulse));
  counted = counted | (firm.saved & BOTH(pulse));
  whole = whole | BIT(pulse);
  live = live | (BIT(pulse) & ~firm.lost)
}
inline number(what, which) { kind[queued] = what; item[queued] = which; queued++ }
inline stop() { running = false; if :: sent == from -> from = 0; sent = 0; saved = 0 :: else fi }
inline end_life() {
  faults++; assign(tip, firm);
  for (i : 0 .. FLIGHT - 1) { kind[i] = 0; item[i] = 0 }; i = 0;
  queued = 0; appended = 0; committed = 0; refused = 0;
  running = false; from = 0; sent = 0; saved = 0;
  numbered = firm.cursor
}

#define NEXT (numbered / 2)
#define ITEM item[appended]
#define PULSE (item[appended] / 2)
#define IS_COPY(n) (kind[n] == copy || kind[n] == first_copy)
#ifdef BUG_COPY_OF_OPEN_PULSE
#define CAN_COPY (given > 2 * sent)
#else
#define CAN_COPY (given >= 2 * sent + 2)
#endif
#ifdef BUG_LIGHTENED_BEFORE_ACK
#define COPIED (from <= NEXT && NEXT < sent)
#else
#define COPIED (from <= NEXT && NEXT < saved)
#endif
#ifdef BUG_COPY_SKIPS_A_REFUSED_ONE
#define GOES_ON (tip.end > 0)
#else
#define GOES_ON (tip.end > 0 && tip.end == ITEM)
#endif
#if defined(BUG_REPEATS_SAVED)
#define REPEATS false
#elif defined(BUG_CLOSING_FORGETS_COPIES)
#define REPEATS (IS_AHEAD(tip, PULSE) && tip.closed <= PULSE)
#else
#define REPEATS (IS_AHEAD(tip, PULSE) && tip.passed <= PULSE)
#endif

active proctype system() {
  do
  :: d_step { given < BATCHES -> given++ }
  :: d_step { !running && sent == saved && NEXT >= saved && given > numbered && given < BATCHES ->
              running = true; from = (given + 1) / 2; sent = from; saved = from }
  :: d_step { running -> stop() }
  :: d_step { running && CAN_COPY && queued < FLIGHT && (sent == from || saved > from) ->
              printf("a copy of pulse %d\n", sent);
              number((sent == from -> first_copy : copy), sent); sent++ }
  /* A batch whose copy is in doubt waits for that. */
  :: d_step { numbered < given && queued < FLIGHT &&
              (COPIED || NEXT < from || (!running && NEXT >= sent)) ->
              number((numbered < gone -> loss : (COPIED -> light : heavy)), numbered); numbered++ }

  /* Ingest. */
  :: d_step { appended < queued && IS_COPY(appended) -> refused = refused | BIT(appended); appended++ }
  :: d_step { appended < queued && IS_COPY(appended) && tip.cursor <= 2 * ITEM &&
              (kind[appended] == copy -> GOES_ON : tip.end == 0 && tip.closed < ITEM) &&
              tip.closed <= ITEM && tip.lost >> ITEM == 0 ->
              if :: kind[appended] == first_copy -> tip.begin = ITEM :: else fi;
              save(BOTH(ITEM) & (BIT(given) - 1)); tip.end = ITEM + 1; appended++ }
  :: d_step { appended < queued && !IS_COPY(appended) ->
              if
              :: kind[appended] == loss && PULSE >= tip.closed -> lose(BIT(PULSE))
              :: kind[appended] == heavy && !REPEATS && PULSE >= tip.closed -> save(BIT(ITEM))
              :: kind[appended] == heavy && !REPEATS && PULSE < tip.closed ->
                 tip.late = tip.late | BIT(ITEM)
              :: else
              fi;
              tip.cursor = ITEM + 1; tip.passed = tip.cursor / 2;
              tip.closed = MAX(tip.closed, tip.passed);
              if :: tip.passed >= tip.end -> tip.begin = 0; tip.end = 0 :: else fi;
              appended++ }
  :: d_step { committed < appended -> assign(firm, tip); committed = appended; check() }
  :: d_step { committed < appended && faults < FAULTS -> printf("the tail is cut\n");
              faults++; assign(tip, firm); appended = committed;
              refused = refused & (BIT(committed) - 1) }
  :: d_step { committed > 0 ->
              if
              :: IS_COPY(0) && item[0] == saved && !HAS(refused, 0) -> saved++
              :: IS_COPY(0) && item[0] == saved && HAS(refused, 0) -> sent = saved; stop()
              :: kind[0] == heavy || kind[0] == light -> told = told | BIT(item[0])
              :: else
              fi;
              for (i : 0 .. FLIGHT - 2) { kind[i] = kind[i + 1]; item[i] = item[i + 1] };
              kind[i] = 0; item[i] = 0; i = 0;
              refused = refused >> 1; queued--; appended--; committed--; check() }

  :: d_step { faults < FAULTS -> printf("the source dies, and resumes\n"); end_life() }
  :: d_step { faults < FAULTS -> printf("the source dies with its backlog\n");
              end_life(); gone = given }
  /* Windows then go on without it, until it joins again at the present. */
  :: d_step { faults < FAULTS -> printf("the source is closed\n"); end_life();
#ifdef BUG_CLOSING_LEAVES_COPIES_OUT
              tip.lost = tip.lost | BETWEEN(tip.closed, (given + 1) / 2);
#else
              lose(BETWEEN(tip.closed, (given + 1) / 2));
#endif
              tip.closed = MAX(tip.closed, (given + 1) / 2); assign(firm, tip); check() }

  /* The root. */
  :: d_step { frontier < RECORDED(firm) && (ahead_end == 0 || frontier < ahead_begin) ->
              count(frontier); frontier++; check() }
  :: d_step { ahead_end == 0 && firm.end > 0 && firm.end - 1 > frontier ->
              ahead_begin = firm.end - 1; ahead_end = firm.end; count(ahead_begin);
              overtook = true; check() }
#ifdef BUG_AHEAD_OF_ANY_COPY
  :: d_step { ahead_end > 0 && ahead_end < firm.end + 1 && ahead_end < PULSES ->
#else
  :: d_step { ahead_end > 0 && (IS_AHEAD(firm, ahead_end) || ahead_end < RECORDED(firm)) ->
#endif
              count(ahead_end); ahead_end++; check() }
  :: d_step { ahead_end > 0 && frontier == ahead_begin ->
#ifndef BUG_FRONTIER_DOES_NOT_LEAP
              frontier = ahead_end;
#endif
              ahead_begin = 0; ahead_end = 0 }

  /* When nothing is left to do, every window is complete, and the totals equal a recount. */
  :: timeout -> assert(frontier == PULSES && counted == firm.saved);
                assert(((firm.saved | firm.late) >> gone) == BIT(BATCHES - gone) - 1);
#ifdef WITNESS
                assert(!overtook || firm.lost != 0);
#endif
                break
  od
}
