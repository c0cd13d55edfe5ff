/*
 * One section of a shelf, and one post. The owner fills the section again and again without asking,
 * and a reader may be paused for any time between two steps. It must never take other bytes for
 * those that were posted under its key.
 */

#define FILLINGS 4
#define KEY_OF(filling) (1 + (filling) % 2)

byte turn;
byte words[2];
byte post_key, post_turn;

active proctype owner() {
  byte filling;
  for (filling : 1 .. FILLINGS) {
#ifndef BUG_TURN_AFTER_WRITING
    turn = filling;
#endif
    words[0] = KEY_OF(filling);
    words[1] = KEY_OF(filling);
#ifdef BUG_TURN_AFTER_WRITING
    turn = filling;
#endif
#ifndef BUG_KEY_KEPT_WHILE_POSTING
    post_key = 0;
#endif
    post_turn = filling;
    post_key = KEY_OF(filling)
  }
}

active [2] proctype reader() {
  byte key = _pid;
  byte named, first, second;
  post_key == key;
  named = post_turn;
#ifndef BUG_KEY_READ_ONCE
  post_key == key;
  post_turn == named;
#endif
#ifdef BUG_CHECKED_BEFORE_COPYING
  turn == named;
#endif
  first = words[0];
  second = words[1];
#ifndef BUG_CHECKED_BEFORE_COPYING
  turn == named;
#endif
  assert(first == key && second == key);
#ifdef WITNESS
  assert(false)
#endif
}
