/*
 * One file of pieces, which a log node appends to and two archivers on its disk try to take over.
 *
 * The log node syncs each piece before it tells where that lies, and may remove its name for the
 * file once it has stopped writing. An archiver links to the file, and keeps its link only if the
 * log node's name then shows just two. It holds pieces by reference, and may stop at any time. It
 * cuts off the rest once its name is the only one.
 *
 * With no switch it must pass. WITNESS and each BUG_ switch must fail. pieces.pml checks when a
 * log node may give pieces up, and counts a host's log and archive as one copy.
 */
#define PIECES 3
#define NAMES (in_log + linked[0] + linked[1])

bool in_log = true;
bool linked[2];
byte written, synced; /* What the log node has written, and what it has given receipts for. */
byte intact;          /* What the file has. */
byte held[2];

active proctype log_node() {
  do
  :: atomic { written == synced && written < PIECES -> written++; intact++ }
  :: atomic { written > synced -> synced++ }
  :: atomic { written > synced -> written--; intact--; break } /* It loses power. */
  :: break
  od;
  in_log = false;
#ifdef BUG_USED_AGAIN
  intact = 0
#endif
}

active [2] proctype archiver() {
  byte me = _pid - 1;
  if
  :: atomic { in_log -> linked[me] = true }
  :: !in_log -> goto done
  fi;
  if
#if defined(BUG_NAMES_NOT_COUNTED)
  :: true
#else
  :: in_log && NAMES == 2
#endif
  :: else -> linked[me] = false; goto done
  fi;
  do
#ifdef BUG_TOLD_BEFORE_SYNC
  :: atomic { held[me] < written -> held[me]++ }
#else
  :: atomic { held[me] < synced -> held[me]++ }
#endif
  :: break
  od;
#ifndef BUG_CUT_WHILE_SHARED
end:
  NAMES == 1;
#endif
  intact = held[me];
done:
  skip
}

active proctype judge() {
end:
  if
  :: atomic { held[0] > 0 && held[1] > 0 -> assert(false) } /* One copy counts as two. */
  :: atomic { held[0] > intact || held[1] > intact -> assert(false) }
  :: atomic { in_log && synced > intact -> assert(false) }
#ifdef WITNESS
  :: atomic { !in_log && held[0] == 2 && intact == 2 && synced == 3 -> assert(false) }
#endif
  fi
}
