/* Who may send through a port (src/runtime/port.hpp), when the port may stay full for ever, and a
   sender or a peer may stay paused for ever.

   Two senders have two steps of background work each, for either of two peers. A sender has one
   turn. When nothing more can happen, each sender that is awake must have had all its work done.
   A timer is a step that is always able to happen.

   With CREDIT, a step also needs the port's one grant, which the receiver hands out. That is the
   design in journal/alternatives/credit-from-the-receiver.patch. */

#define STEPS 2
#define NOBODY 2

bool crowded;
bool sender_paused[2];
bool peer_paused;            /* peer 0; peer 1 stays awake */
byte grant = NOBODY;

/* By sender * STEPS + step. */
byte asked[2 * STEPS];       /* a bit for each peer */
bool done[2 * STEPS];
byte turn[2] = NOBODY;       /* the step that holds the sender's turn */

#define AT(step) (me * STEPS + (step))
#define AWAKE (!sender_paused[me])

#ifdef CREDIT
#define GRANTED (grant == me)
#define SPEND grant = NOBODY
#else
#define GRANTED true
#define SPEND skip
#endif

/* On a full port a step waits for a rest, which ends. */
#ifdef BUG_NO_LEAST_SHARE
#define MAY_START (!crowded)
#else
#define MAY_START true
#endif

#ifdef BUG_SILENT_PEER_NEEDS_ROOM
#define MAY_DUPLICATE (!crowded)
#else
#define MAY_DUPLICATE (!crowded || peer_paused)
#endif

#ifdef BUG_TURN_NEVER_EXPIRES
#define TURN_EXPIRES false
#else
#define TURN_EXPIRES true
#endif

#ifdef BUG_GRANT_NEVER_EXPIRES
#define GRANT_EXPIRES false
#else
#define GRANT_EXPIRES true
#endif

/* Only the second step can be done by either peer. The first needs peer 0. */
proctype Sender(byte me) {
  do
  :: d_step { AWAKE && asked[AT(0)] == 0 && turn[me] == NOBODY && MAY_START && GRANTED ->
              asked[AT(0)] = 1; turn[me] = 0; SPEND }
  :: d_step { AWAKE && asked[AT(0)] != 0 && asked[AT(1)] == 0 && turn[me] == NOBODY &&
              MAY_START && GRANTED ->
              asked[AT(1)] = 1; turn[me] = 1; SPEND }
  :: d_step { AWAKE && asked[AT(1)] == 1 && !done[AT(1)] && MAY_DUPLICATE -> asked[AT(1)] = 3 }
  :: d_step { AWAKE && asked[AT(0)] != 0 && !done[AT(0)] && !peer_paused -> done[AT(0)] = true }
  :: d_step { AWAKE && !done[AT(1)] &&
              ((asked[AT(1)] == 1 && !peer_paused) || asked[AT(1)] == 3) -> done[AT(1)] = true }
  :: d_step { AWAKE && turn[me] != NOBODY && (done[AT(turn[me])] || TURN_EXPIRES) ->
              turn[me] = NOBODY }
#ifdef CREDIT
  /* Its request for a grant may have left just before its pause. */
  :: d_step { grant == NOBODY && asked[AT(1)] == 0 && AWAKE -> grant = me }
  :: d_step { grant == me && !AWAKE && GRANT_EXPIRES -> grant = NOBODY }
#endif
  od
}

proctype Trouble() {
  byte left = 5;
  do
  :: d_step { left > 0 -> left--; crowded = !crowded }
  :: d_step { left > 0 -> left--; sender_paused[0] = !sender_paused[0] }
  :: d_step { left > 0 -> left--; peer_paused = !peer_paused }
  :: break
  od
}

#define SERVED(me) (sender_paused[me] || (done[AT_(me, 1)] && (peer_paused || done[AT_(me, 0)])))
#define AT_(me, step) ((me) * STEPS + (step))

init {
  atomic { run Sender(0); run Sender(1); run Trouble() }
  timeout;
#ifdef WITNESS
  assert(!(crowded && peer_paused && sender_paused[0] && done[AT_(1, 1)]));
#endif
  assert(SERVED(0) && SERVED(1))
}
