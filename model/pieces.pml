/*
 * One stripe of one source, from the source's batches to two archives.
 *
 * A piece is named by its life, number and content. Hosts keep pieces in no order, and are never
 * fenced. Their receipts stay valid for ever, even when the disk is lost. The source's stream in
 * the log, which log.pml checks, settles each number in turn: it lists a piece that has two
 * receipts, takes the batch inline, or refuses it. Hosts 0 and 1 also have the stripe's archives.
 * Hosts drop pieces only by the release mark, which archivers derive from the committed records.
 *
 * The input is BATCHES items, and a cursor counts them. Every step may be delayed for ever, which
 * covers deaths, pauses, cuts, relays and hedges. A host loses both its disks, or its archive alone,
 * but only once the last one that did is said to be repaired. An old or damaged disk loses less.
 *
 * A piece has only two copies, on any two hosts. With LATE_COPIES, hosts also copy pieces from each
 * other at any time. With STUCK the archives take nothing, so those copies are all that mends a lost
 * disk: every listed piece must end on all three hosts.
 *
 * With no switch, and with TWIN, PROGRESS or those, it must pass. WITNESS and each BUG_ switch must fail.
 * It leaves out other stripes, which share only the record, frames, which summaries.pml checks, and
 * an archiver that stands in.
 */
#ifndef LIVES
#define LIVES 2
#endif
#ifndef BATCHES
#define BATCHES 2 /* LIVES * (BATCHES + 2) is at most 15 */
#endif
#ifndef FLIGHT
#define FLIGHT 1 /* how many batches a source runs ahead of those that are settled */
#endif
#ifndef WIPES
#define WIPES 1
#endif

/* A mark is a life's beginning, one of its numbers, or its end. Sets of pieces have a bit for each. */
#define WIDTH (BATCHES + 2)
#define MARKS (LIVES * WIDTH)
#define LIFE(m) ((m) / WIDTH)
#define NUMBER(m) ((m) % WIDTH)
#define END(m) (LIFE(m) * WIDTH + WIDTH - 1)
#define ITEM(m) (start[LIFE(m)] + NUMBER(m) - 1)
#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define UP_TO(m) ((2 << (m)) - 1)
#define NONE 31

typedef Stream { byte mark, cursor, saved; short listed } /* `saved` is a set of items */
Stream tip, firm;                   /* As appended, and as committed. */
byte welcomed, start[LIVES], offered[LIVES];
byte acknowledged;                  /* The items that some life was told are saved. */
short disk[3], receipts[3], archive[2];
short believed[2];                  /* What a lost archive is still thought to hold. */
byte read, released;                /* The archivers' marks. */
byte wipes, repairing = NONE;
byte surveyed, told = NONE, last = NONE; /* As in RestartCheck. */
byte refilling = NONE, owed;        /* An archive that was lost alone, as in StartCheck. */
byte twin = NONE, twin_host;        /* One host may get other events under a number. */
byte stopped = NONE;
bool unreachable;
byte i;                             /* Scratch, and 0 between steps. */

#define IS_SENT(m) (NUMBER(m) >= 1 && NUMBER(m) <= offered[LIFE(m)])
#define IS_TWIN(h, m) (twin == (m) && twin_host == (h))
#define COPIES(m) (HAS(disk[0] | archive[0], m) + HAS(disk[1] | archive[1], m) + HAS(disk[2], m))
#define RECEIPTS(m) (HAS(receipts[0], m) + HAS(receipts[1], m) + HAS(receipts[2], m))
#define UP(h) (h == stopped -> 0 : disk[h])
#define READABLE (UP(0) | UP(1) | UP(2) | archive[0] | archive[1])
#define TAIL (tip.mark != firm.mark || tip.saved != firm.saved)
#define IS_CLEAN (repairing == NONE && refilling == NONE)
#define IS_OPEN (tip.mark != END(tip.mark))

#ifdef BUG_RELEASED_FROM_ONE_ARCHIVE
#define TWICE (archive[0] | archive[1])
#else
#define TWICE ((archive[0] | believed[0]) & (archive[1] | believed[1]))
#endif
#ifdef BUG_ONE_ARCHIVER_ENDS_REPAIR
#define CONFIRMED TWICE
#else
#define CONFIRMED (archive[0] & archive[1])
#endif
#ifdef BUG_RELEASED_BEFORE_COMMIT
#define READ_FROM tip
#else
#define READ_FROM firm
#endif
#define IS_RELEASABLE (released < read && !HAS(READ_FROM.listed & ~TWICE, released + 1))
#ifdef BUG_EARLY_STANDING
#define STANDING tip
#else
#define STANDING firm
#endif
#ifdef BUG_LISTED_WITH_ONE_RECEIPT
#define QUORUM 1
#else
#define QUORUM 2
#endif
#if defined(BUG_OLD_LIFE_HEARD)
#define IS_NEXT(m) (IS_OPEN && LIFE(m) <= LIFE(tip.mark) && NUMBER(m) == NUMBER(tip.mark) + 1)
#elif defined(BUG_NUMBER_REUSED)
#define IS_NEXT(m) (IS_OPEN && (m == tip.mark || m == tip.mark + 1))
#elif defined(BUG_LISTED_AFTER_CLOSE)
#define IS_NEXT(m) (m == tip.mark + 1 || tip.mark == END(m) && ITEM(m) == tip.cursor)
#else
#define IS_NEXT(m) (m == tip.mark + 1)
#endif
#ifdef BUG_NO_HEDGE
#define REACHED(h) (!unreachable && stopped == NONE)
#else
#define REACHED(h) (!unreachable && h != stopped)
#endif
#if defined(BUG_NO_INLINE)
#define MAY_GO_INLINE false
#elif defined(PROGRESS)
#define MAY_GO_INLINE unreachable
#else
#define MAY_GO_INLINE true
#endif
#ifdef PROGRESS
#define MAY_REFUSE false
#define MAY_CLOSE (tip.cursor == BATCHES)
#else
#define MAY_REFUSE true
#define MAY_CLOSE true
#endif
#ifdef BUG_LAGGING_ARCHIVER_TRUSTED
#define IS_FRESH true
#else
#define IS_FRESH (read >= surveyed)
#endif
#ifdef BUG_REPLACED_SOURCE_TRUSTED
#define IS_PRESENT_LIFE true
#else
#define IS_PRESENT_LIFE (LIFE(told) == LIFE(last))
#endif
#ifdef BUG_RECEIPTS_IN_FLIGHT_FORGOTTEN
#define AHEAD 0
#else
#define AHEAD FLIGHT
#endif

inline copy(to, from) {
  to.mark = from.mark; to.cursor = from.cursor; to.saved = from.saved; to.listed = from.listed
}
/* The promises, with the assertion in `save` that no item is saved twice. */
inline check() {
  assert((acknowledged & ~firm.saved) == 0);
  for (i : 0 .. MARKS - 1) {
    assert(!HAS(firm.listed, i) || COPIES(i) >= (IS_CLEAN -> 2 : 1))
  }; i = 0
}
/* Hosts are taken to drop a piece at once, and an unlisted one even before it is released. */
inline drop(set) { for (i : 0 .. 2) { disk[i] = disk[i] & ~(set) }; check() }
/* Those of settled batches can do nothing, and would only add states. */
inline forget_receipts() {
#ifndef BUG_LISTED_AFTER_CLOSE
  for (i : 0 .. 2) { receipts[i] = receipts[i] & ~UP_TO(firm.mark) };
#endif
  i = 0
}
inline settle(m) { tip.mark = (m > tip.mark -> m : tip.mark + IS_OPEN) }
inline save(m) {
  assert(!HAS(tip.saved, ITEM(m)));
  tip.saved = tip.saved | BIT(ITEM(m)); tip.cursor = ITEM(m) + 1; settle(m)
}

/* A piece reaches a disk from the source or any relay. Later and further copies could only help. */
#define STORE(h, m) \
  :: d_step { m < MARKS && IS_SENT(m) && m > firm.mark && RECEIPTS(m) < 2 && REACHED(h) && \
              !HAS(disk[h], m) && !IS_TWIN(h, m) -> printf("host %d syncs %d\n", h, m); \
              disk[h] = disk[h] | BIT(m); receipts[h] = receipts[h] | BIT(m) } \
  EARLY_RECEIPT(h, m) STORE_TWIN(h, m)
#ifdef BUG_RECEIPT_BEFORE_SYNC
#define EARLY_RECEIPT(h, m) :: d_step { m < MARKS && IS_SENT(m) && m > firm.mark -> \
  receipts[h] = receipts[h] | BIT(m) }
#else
#define EARLY_RECEIPT(h, m)
#endif
#ifdef BUG_TWIN_OVERWRITES
#define IS_FREE(h, m) true
#else
#define IS_FREE(h, m) !HAS(disk[h], m)
#endif
#ifdef TWIN
#define STORE_TWIN(h, m) :: d_step { m < MARKS && twin == NONE && IS_SENT(m) && m > released && \
  IS_FREE(h, m) -> \
  printf("host %d syncs a twin of %d\n", h, m); twin = m; twin_host = h; \
  disk[h] = disk[h] & ~BIT(m); check() }
#else
#define STORE_TWIN(h, m)
#endif

/* A host takes what another offers, listed or not, and the other's twin too. */
#ifdef BUG_LATE_COPY_OVERWRITES
#define HAS_ROOM(h, m) true
#else
#define HAS_ROOM(h, m) !HAS(disk[h], m)
#endif
#ifdef BUG_LATE_COPY_ONLY_ONCE
#define IS_OFFERED(m) (HAS(UP(0) | UP(1) | UP(2), m) && wipes == 0)
#else
#define IS_OFFERED(m) HAS(UP(0) | UP(1) | UP(2), m)
#endif
#if defined(LATE_COPIES) || defined(STUCK)
#define LATE_COPY(h, m) \
  :: d_step { m < MARKS && IS_OFFERED(m) && !HAS(disk[h], m) && !IS_TWIN(h, m) -> \
              printf("host %d copies %d\n", h, m); disk[h] = disk[h] | BIT(m); \
              receipts[h] = receipts[h] | (BIT(m) & ~UP_TO(firm.mark)) } \
  :: d_step { twin == m && twin_host != h && HAS_ROOM(h, m) -> \
              printf("host %d copies the twin of %d\n", h, m); twin_host = h; \
              disk[h] = disk[h] & ~BIT(m); check() }
#else
#define LATE_COPY(h, m)
#endif

#ifdef STUCK
#define IS_SERVED(m) false
#elif defined(BUG_PIECE_BY_NUMBER)
#define IS_SERVED(m) (HAS(READABLE, m) || twin == m)
#else
#define IS_SERVED(m) HAS(READABLE, m)
#endif
/* An archive takes the first listed piece that it lacks, from a host or the other archive. */
#define ARCHIVE(a, m) \
  :: atomic { m < MARKS && m <= read && (firm.listed & ~archive[a] & UP_TO(m)) == BIT(m) && \
              IS_SERVED(m) -> printf("archive %d takes %d\n", a, m); \
              if :: HAS(READABLE, m) :: twin == m && TAKES_TWINS -> assert(false) fi; \
              archive[a] = archive[a] | BIT(m) }
#ifdef BUG_PIECE_BY_NUMBER
#define TAKES_TWINS true
#else
#define TAKES_TWINS false
#endif

#define DUE(m) (m < MARKS && IS_SENT(m) && IS_NEXT(m))
#define BATCH(m) STORE(0, m) STORE(1, m) STORE(2, m) ARCHIVE(0, m) ARCHIVE(1, m) \
  LATE_COPY(0, m) LATE_COPY(1, m) LATE_COPY(2, m) \
  :: d_step { DUE(m) && RECEIPTS(m) >= QUORUM -> printf("appended: %d is listed\n", m); \
              tip.listed = tip.listed | BIT(m); save(m) } \
  :: d_step { DUE(m) && MAY_GO_INLINE -> printf("appended: %d is inline\n", m); save(m) } \
  :: d_step { DUE(m) && MAY_REFUSE -> printf("appended: %d is refused\n", m); settle(m) }
#define BATCHES_OF(l) BATCH((l * WIDTH + 1)) BATCH((l * WIDTH + 2)) THIRD_BATCH(l)
#if BATCHES > 2
#define THIRD_BATCH(l) BATCH((l * WIDTH + 3))
#else
#define THIRD_BATCH(l)
#endif

/* A life that has been replaced finds a restarted host like any other. */
#define SOURCE(l) BATCHES_OF(l) \
  :: d_step { l < welcomed && END(l * WIDTH) > firm.mark && \
              start[l] + offered[l] < BATCHES && l * WIDTH + offered[l] < firm.mark + FLIGHT -> \
              offered[l]++ } \
  :: d_step { l < welcomed && repairing != NONE && !unreachable && \
              (told == NONE || LIFE(told) < l) -> told = l * WIDTH + offered[l]; \
              printf("life %d tells the restarted host of %d\n", l, told) }

/* Hosts 0 and 1 are alike, so the first of them to lose its disks may as well be host 0. */
#define WIPE(h) \
  :: d_step { wipes < WIPES && (h != 1 || wipes > 0) && IS_CLEAN && \
              stopped == NONE -> printf("host %d returns empty\n", h); \
              wipes++; repairing = h; disk[h] = 0; \
              if :: h < 2 -> believed[h % 2] = archive[h % 2]; archive[h % 2] = 0 :: else fi; \
              surveyed = firm.mark; check() }

#define WIPE_ARCHIVE(a) \
  :: d_step { wipes < WIPES && (a != 1 || wipes > 0) && IS_CLEAN && stopped == NONE -> \
              printf("archive %d returns empty\n", a); wipes++; refilling = a; owed = firm.mark; \
              believed[a] = believed[a] | archive[a]; archive[a] = 0; check() }
#ifdef BUG_LOST_WORD_NOT_MADE_GOOD
#define OWED released
#else
#define OWED owed
#endif

active proctype system() {
#ifdef PROGRESS
  if :: stopped = 2 :: unreachable = true :: skip fi;
#endif
  do
  SOURCE(0) SOURCE(1)
#if LIVES > 2
  SOURCE(2)
#endif
  WIPE(0) WIPE(1) WIPE(2) WIPE_ARCHIVE(0) WIPE_ARCHIVE(1)

  /* A new life is one record, and so is a sign-off or an operator's close. */
  :: d_step { LIFE(tip.mark) < LIVES - 1 ->
              tip.mark = END(tip.mark) + 1; printf("appended: a new life begins\n") }
  :: d_step { IS_OPEN && MAY_CLOSE -> tip.mark = END(tip.mark); printf("appended: the life ends\n") }
  :: d_step { LIFE(STANDING.mark) >= welcomed ->
              welcomed = LIFE(STANDING.mark) + 1; start[welcomed - 1] = STANDING.cursor;
              acknowledged = acknowledged | STANDING.saved;
              printf("life %d resumes at item %d\n", welcomed - 1, STANDING.cursor); check() }
  :: d_step { TAIL -> printf("the stream commits\n"); copy(firm, tip); acknowledged = firm.saved;
              drop(UP_TO(firm.mark) & ~firm.listed); forget_receipts() }
  :: d_step { TAIL -> printf("a takeover cuts the stream's tail\n"); copy(tip, firm) }

  /* Archivers read the records, and release as far as two of them hold what is listed. */
  :: d_step { read < READ_FROM.mark -> read = READ_FROM.mark; printf("archivers read %d\n", read) }
  :: d_step { IS_RELEASABLE -> do :: IS_RELEASABLE -> released++ :: else -> break od;
              printf("%d is released\n", released); drop(UP_TO(released)) }
  :: d_step { believed[0] | believed[1] -> believed[0] = 0; believed[1] = 0 }
#ifdef BUG_GONE_WITHOUT_ASKING_ALL
  :: d_step { released < read && !HAS(disk[0] | archive[0] | archive[1], released + 1) ->
              released++; drop(UP_TO(released)) }
#endif
#ifdef BUG_UNLISTED_DROPPED
  :: d_step { printf("hosts drop what is not listed yet\n"); drop(~firm.listed) }
#endif

  /* A restarted host finds the last batch that can have a receipt of its lost disk. */
  :: d_step { repairing != NONE && last == NONE && IS_FRESH ->
              last = (read + AHEAD < END(read) -> read + AHEAD : END(read)); surveyed = 0;
              printf("the restarted host waits for %d\n", last) }
  :: d_step { last != NONE && told < last && IS_PRESENT_LIFE -> last = told }
  :: d_step { last != NONE && read >= last && (firm.listed & UP_TO(last) & ~CONFIRMED) == 0 ->
              printf("host %d is repaired\n", repairing);
              repairing = NONE; last = NONE; told = NONE; check() }
  :: d_step { refilling != NONE && (firm.listed & UP_TO(OWED) & ~archive[refilling % 2]) == 0 ->
              printf("archive %d is repaired\n", refilling); refilling = NONE; owed = 0; check() }

#ifdef PROGRESS
  :: timeout -> assert(acknowledged == UP_TO(BATCHES - 1) && IS_CLEAN &&
                       released == MARKS - 1); break
#endif
#ifdef STUCK
  :: timeout -> assert((firm.listed & ~(disk[0] & disk[1] & disk[2])) == 0); break
#endif
#ifdef WITNESS
  /* Shows that the model gets somewhere: two lives' pieces are only in archives, after a repair. */
  :: HAS(firm.listed, 1) && HAS(firm.listed, WIDTH + 1) && (disk[0] | disk[1] | disk[2]) == 0 &&
     wipes == WIPES && IS_CLEAN -> assert(false)
#endif
  od
}
