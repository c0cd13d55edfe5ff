/*
 * A frame's summary commits first, and its bins follow in the frame stream (src/pipeline/root).
 *
 * Two roots take the two streams over TERMS times in all, each stream by itself and in any order.
 * A root leads as soon as it has the summary stream, and saves bins once it has both.
 * A leader publishes any part of a run's CELLS, which stand for the shares of its windows, and then
 * finishes the run. A root may lose its memory at any step, and any step may be delayed for ever.
 * With EARLY, a gateway paints from the frame stream, and also from bins that any root has sent it.
 * With OLD, the frame stream has an entry from before there was a summary stream.
 *
 * A stream is what log.pml shows it to be: opening it fences its last writer, keeps what that
 * committed, and keeps any prefix of the rest.
 *
 * Each BUG_ switch breaks one rule. model/check expects the checker to find a wrong answer for each.
 */

#define ALL ((1 << CELLS) - 1)
#define FINISH (1 << CELLS) /* a commit is a set of cells, or this with the run's totals */
#define SIZE (CELLS + 2)
#define NOBODY 2
#define CLOSED 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Both streams are indexed by a commit's place in the frame stream. */
typedef Stream {
  byte commit[SIZE];
  byte written, committed;
  byte owner = NOBODY;
}
Stream summaries, frames;
byte saved_bins[SIZE];

typedef Root {
  byte summaries_end = CLOSED, frames_end = CLOSED; /* as its writers were told */
  bool leading, saving, finished;
  byte first; /* of its own commits */
  byte commit[SIZE], bins[SIZE]; /* `bins` is 0 where they must be folded again */
  byte next, published, written, saved; /* how far its commits have come, at each step */
  byte counted, totals; /* the cells in the appender's frame state, and in the follower's totals */
}
Root roots[2];
byte terms;

byte events = ALL; /* the cells whose events have not been deleted */
byte shown[SIZE], newest_shown, counted_once;
byte asked_after, awaited = CLOSED; /* one request for a fresh picture */
byte painted; /* how many commits a gateway's pictures include */
byte early_at = CLOSED, early_commit, early_bins; /* one message, which may wait for any time */
hidden byte i;

#define R roots[r]

/* A viewer may see a commit as soon as either stream has it. */
inline display(at, what) {
  if
  :: at < newest_shown -> assert(shown[at] == what)
  :: else ->
    assert(at == newest_shown);
    newest_shown++;
    shown[at] = what;
    if
    :: what & FINISH -> assert(what == (FINISH | ALL))
    :: else -> assert(!(counted_once & what)); counted_once = counted_once | what
    fi
  fi
}

inline commit_summary() {
  display(summaries.committed, summaries.commit[summaries.committed]);
  summaries.committed++
}

inline commit_frame() {
  display(frames.committed, frames.commit[frames.committed]);
  assert(saved_bins[frames.committed] == frames.commit[frames.committed]);
  frames.committed++
}

inline drop_uncommitted(stream) {
  for (i : stream.committed .. SIZE - 1) { stream.commit[i] = 0 }
  stream.written = stream.committed
}

inline forget() {
  for (i : 0 .. SIZE - 1) { R.commit[i] = 0; R.bins[i] = 0 }
  R.summaries_end = CLOSED; R.frames_end = CLOSED;
  R.leading = false; R.saving = false; R.first = 0; R.finished = false;
  R.next = 0; R.published = 0; R.written = 0; R.saved = 0; R.counted = 0; R.totals = 0;
  if :: summaries.owner == r -> summaries.owner = NOBODY :: else fi;
  if :: frames.owner == r -> frames.owner = NOBODY :: else fi
}

/* An empty summary stream does not say where the commits end. */
#ifdef BUG_OLD_FRAMES_IGNORED
#define KNOWS_THE_END (R.summaries_end <= SIZE)
#elif defined(BUG_UNSAVED_SUMMARIES_IGNORED)
#define KNOWS_THE_END (R.summaries_end <= SIZE && R.frames_end <= SIZE)
#else
#define KNOWS_THE_END (R.summaries_end <= SIZE && (R.summaries_end > 0 || R.frames_end <= SIZE))
#endif

inline lead() {
  R.leading = true;
#if defined(BUG_UNSAVED_SUMMARIES_IGNORED)
  R.next = R.frames_end;
#elif defined(BUG_OLD_FRAMES_IGNORED)
  R.next = R.summaries_end;
#else
  R.next = (R.summaries_end > 0 -> R.summaries_end : R.frames_end);
#endif
  for (i : 0 .. R.next - 1) {
    R.commit[i] = (summaries.commit[i] != 0 -> summaries.commit[i] : frames.commit[i]);
    R.counted = R.counted | (R.commit[i] & ALL);
    R.finished = R.finished || (R.commit[i] & FINISH);
    if
    :: R.commit[i] & FINISH -> R.bins[i] = R.commit[i] /* in the summary */
    :: else
    fi
  }
  R.first = R.next;
  R.published = R.next
}

inline start_saving() {
  R.saved = R.frames_end;
  R.written = R.saved;
  for (i : 0 .. R.saved - 1) { R.totals = R.totals | (frames.commit[i] & ALL) }
  R.saving = true
}

inline append(what) {
  R.commit[R.next] = what;
  R.bins[R.next] = what;
  R.counted = R.counted | (what & ALL);
  if
  :: summaries.owner == r ->
    if :: summaries.written == summaries.committed -> summaries.committed = R.next :: else fi;
    summaries.commit[R.next] = what;
    summaries.written = R.next + 1
  :: else
  fi;
  R.next++
}

#ifdef BUG_BINS_SAVED_BEFORE_COMMIT
#define MAY_SAVE (R.written < R.next)
#else
#define MAY_SAVE (R.written < R.published)
#endif
#ifdef BUG_RUN_FINISHED_BEFORE_ITS_BINS
#define RUN_IS_WHOLE (R.counted == ALL)
#else
#define RUN_IS_WHOLE (R.totals == ALL)
#endif
#ifdef BUG_WHOLE_WINDOW_FOLDED_AGAIN
#define FOLDED_AGAIN (R.commit[R.written] | (R.commit[R.written] & 3 -> 3 : 0))
#else
#define FOLDED_AGAIN R.commit[R.written]
#endif
/* A root is given cells in any grouping, whatever the other was given. */
#ifdef BUG_PARTLY_PUBLISHED_DELTA_USED
#define IS_NEW(cells) ((R.counted & (cells)) != (cells))
#else
#define IS_NEW(cells) (!(R.counted & (cells)))
#endif
#define MAY_PUBLISH(cells) (R.leading && (cells) <= ALL && IS_NEW(cells))

proctype root(byte r) {
  do
  :: atomic { terms < TERMS -> terms++; forget(); R.summaries_end = CLOSED - 1; R.frames_end = CLOSED - 1 }
  :: atomic { R.summaries_end == CLOSED - 1 ->
      do :: summaries.committed < summaries.written -> commit_summary() :: break od;
      drop_uncommitted(summaries);
      summaries.owner = r;
      R.summaries_end = summaries.committed }
  :: atomic { R.frames_end == CLOSED - 1 ->
      do :: frames.committed < frames.written -> commit_frame() :: break od;
      drop_uncommitted(frames);
      frames.owner = r;
      R.frames_end = frames.committed }
  :: d_step { !R.leading && KNOWS_THE_END -> lead() }
  :: d_step { R.leading && !R.saving && R.frames_end <= R.first -> start_saving() }
  :: d_step { MAY_PUBLISH(1) -> append(1) }
  :: d_step { MAY_PUBLISH(2) -> append(2) }
  :: d_step { MAY_PUBLISH(3) -> append(3) }
  :: d_step { MAY_PUBLISH(4) -> append(4) }
  :: d_step { R.saving && !R.finished && RUN_IS_WHOLE -> R.finished = true; append(FINISH | R.totals) }
  :: d_step { R.leading && summaries.owner == r && R.published < summaries.committed -> R.published++ }
  :: d_step { R.saving && R.written < R.next && R.bins[R.written] == 0 ->
      /* Only a root that has been replaced may find the events gone. */
      assert(frames.committed > R.written || (events & R.commit[R.written]) == R.commit[R.written]);
      R.bins[R.written] = FOLDED_AGAIN }
  :: d_step { R.saving && MAY_SAVE && R.bins[R.written] != 0 ->
      if
      :: frames.owner == r ->
        frames.commit[frames.written] = R.commit[R.written];
        saved_bins[frames.written] = R.bins[R.written];
        frames.written++
      :: else
      fi;
      R.written++ }
  :: d_step { R.saving && frames.owner == r && R.saved < frames.committed ->
      R.totals = R.totals | (R.bins[R.saved] & ALL);
      R.saved++ }
#ifdef EARLY
  :: d_step { early_at == CLOSED && painted < R.next && R.bins[painted] != 0 && !(R.commit[painted] & FINISH) ->
      early_at = painted; early_commit = R.commit[painted]; early_bins = R.bins[painted] }
#endif
  od
}

#ifdef BUG_EVENTS_DELETED_BY_SUMMARIES
#define DELETABLE summaries
#else
#define DELETABLE frames
#endif
#ifdef BUG_PICTURE_AWAITS_ONLY_FRAME_STREAM
#define NEWEST frames.committed
#else
#define NEWEST MAX(summaries.committed, frames.committed)
#endif
#if defined(BUG_EARLY_BINS_BY_NUMBER)
#define IS_NAMED (painted < summaries.committed)
#elif defined(BUG_EARLY_BINS_BEFORE_COMMIT)
#define IS_NAMED (summaries.commit[painted] == early_commit)
#else
#define IS_NAMED (painted < summaries.committed && summaries.commit[painted] == early_commit)
#endif

inline paint(what) {
  assert(painted < newest_shown && shown[painted] == what);
  painted++;
  early_at = CLOSED; early_commit = 0; early_bins = 0
}

init {
  atomic {
#ifdef OLD
    frames.commit[0] = 1; saved_bins[0] = 1; frames.written = 1;
    commit_frame();
#endif
    run root(0);
    run root(1)
  }
  do
  :: d_step { summaries.committed < summaries.written -> commit_summary() }
  :: d_step { frames.committed < frames.written -> commit_frame() }
  :: d_step { DELETABLE.committed > 0 -> events = events & ~DELETABLE.commit[DELETABLE.committed - 1] }
  :: d_step { awaited == CLOSED -> asked_after = newest_shown; awaited = NEWEST }
  :: d_step { awaited <= frames.committed ->
      assert(frames.committed >= asked_after);
      asked_after = 0; awaited = CLOSED }
#ifdef EARLY
  :: d_step { painted < frames.committed -> paint(saved_bins[painted]) }
  :: d_step { early_at == painted && IS_NAMED -> paint(early_bins) }
#endif
#ifdef EARLY_WITNESS
  /* The search does reach pictures of a whole run with nothing saved, across a takeover. */
  :: d_step { terms == TERMS && painted == CELLS && frames.written == 0 -> assert(false) }
#endif
#ifdef WITNESS
  /* The search does reach a run that is finished and saved after every takeover. */
  :: d_step { terms == TERMS && frames.committed > CELLS -> assert(false) }
#endif
  od
}
