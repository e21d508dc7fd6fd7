/*
 * Running messages: three finishes send a message each to the home of a wide bag, where any may have a pending update.
 * internal/core/shard/machine/outbox/running.go and leader/outbox/running.go are the code.
 *
 * Sets of messages are bits. An answer has those that are stored and those of them that are running. Two answers may be on
 * their way, and come late, twice or out of order. The sender's leader logs what it knows, and a new leader starts from that.
 * The first message's update may stay pending for good.
 *
 * Checked: neither the leader nor the log counts a message as done before its update has run, and at the end every other is done.
 *
 * Broken: UNLOGGED    the log has only how many have arrived
 *         ANY_ANSWER  an answer also ends the runs of messages that it does not count as stored
 *         HOLDS_BACK  the home confirms nothing behind a running message
 */
byte stored, running, arrived, known, logged, loggedRunning, saysStored[2], saysRunning[2];

#define DONE (stored & ~running)
#ifdef ANY_ANSWER
#define ENDED(i) (~saysRunning[i])
#else
#define ENDED(i) (saysStored[i] & ~saysRunning[i])
#endif

inline answer(i) {
#ifdef HOLDS_BACK
  if :: running == 0 -> saysStored[i] = stored :: else fi
#else
  saysStored[i] = stored; saysRunning[i] = running
#endif
}

inline hear(i) {
  known = (known | saysRunning[i] & ~arrived) & ~ENDED(i);
  arrived = arrived | saysStored[i]
}

inline log() {
#ifndef UNLOGGED
  loggedRunning = known;
#endif
  logged = arrived
}

active proctype cluster() {
  do
  :: d_step { stored < 7 -> stored = 2 * stored + 1 }
  :: d_step { stored < 7 -> running = running | stored + 1; stored = 2 * stored + 1 }
  :: running = running & 6
  :: running = running & 5
  :: running = running & 3
  :: d_step { answer(0) }
  :: d_step { answer(1) }
  :: d_step { hear(0) }
  :: d_step { hear(1) }
  :: d_step { log() }
  :: d_step { arrived = logged; known = loggedRunning }
  :: assert((arrived & ~known & ~DONE) == 0 && (logged & ~loggedRunning & ~DONE) == 0)
  :: stored == 7 && running <= 1 -> break
  od;
  answer(0); hear(0); log();
  assert((logged & ~loggedRunning) == DONE)
}
