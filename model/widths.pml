/*
 * A parent gathers two routes of one source. The first has share 0, and its deltas tell each
 * window's width. The second has a home and a stand-in, which say nothing of idle windows from
 * `told_from` on. The routes start anywhere, and any link may be opened afresh. Each window of the
 * second route must be counted once, in order, with its events, and the parent must not get stuck.
 */

#define WINDOWS 3
#define NOTHING 255

bool busy[WINDOWS];
byte told_from, told_end;
/* The parent's frontiers. */
byte first, second;
/* The told windows that are idle and have yet to be passed. */
bool idle[WINDOWS + 1];
/* For each child of the second route: its next window, and the one on its link. */
byte next[2], sent[2];
byte reopenings;

inline count(window, with_events) {
  assert(window == second && with_events == busy[window]);
  second = window + 1
}

inline tell(window) {
  if
  :: window == told_end ->
    told_end = window + 1;
#ifdef BUG_IDLE_WINDOWS_NOT_KEPT
    idle[window] = !busy[window] && window == second
#else
    idle[window] = !busy[window]
#endif
  :: else
  fi
}

inline open(child) {
  next[child] = second;
  sent[child] = NOTHING
}

#define IS_EARLY(window) (window > second && (second >= told_end || idle[second]))

proctype route(byte child) {
  byte window;
  do
  :: atomic { next[child] < WINDOWS && sent[child] == NOTHING ->
    if
#ifdef BUG_SILENT_BEFORE_TOLD
    :: !busy[next[child]]
#else
    :: !busy[next[child]] && next[child] >= told_from
#endif
    :: else -> sent[child] = next[child]
    fi;
    next[child]++
  }
#ifdef BUG_EARLY_DELTA_TAKEN
  :: atomic { sent[child] != NOTHING && IS_EARLY(sent[child]) -> count(sent[child], true) }
#endif
  :: atomic { sent[child] != NOTHING && !IS_EARLY(sent[child]) ->
    window = sent[child];
    sent[child] = NOTHING;
    /* A correct child never sends one that cannot be used. */
    assert(window <= second);
    if
    :: window == second -> count(window, busy[window]); tell(window)
    :: else
    fi;
    window = 0
  }
  :: atomic { reopenings < 2 && second < WINDOWS -> reopenings++; open(child) }
  od
}

init {
  byte window;
  atomic {
    for (window : 0 .. WINDOWS - 1) {
      if
      :: busy[window] = true
      :: busy[window] = false
      fi
    }
    select (first : 0 .. WINDOWS - 1);
    select (second : 0 .. WINDOWS - 1);
    told_from = first;
    told_end = first;
    open(0);
    open(1);
    run route(0);
    run route(1)
  }
  do
  :: atomic { first < WINDOWS -> tell(first); first++ }
  :: atomic { idle[second] -> count(second, false) }
  :: timeout -> break
  od;
  assert(second == WINDOWS);
#ifdef WITNESS
  assert(false)
#endif
}
