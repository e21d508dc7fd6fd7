/* Receipts, by which a node keeps a client that it is behind with (server/reassure.go, session/watchdog.go).
 *
 * Time goes in steps of 100 ms. The client has a blocked take, and may send further requests. At each step the node's loop
 * either reads and answers, or is behind and leaves the socket unread, for any number of steps. At any time the
 * loop may get stuck for good, or the whole process freeze. The sweep runs beside the loop. The network is quick.
 *
 * Checked: the client never leaves a node whose loop still ticks, and leaves any other within 5 s.
 *
 *   NO_RECEIPTS   the node sends none
 *   ONLY_READ     the sweep sees only input that the loop has read
 *   SLOW_SWEEP    it waits five sweeps and not three
 *   NEVER_STOPS   it goes on while the loop is stuck
 *   LATE_PING     a client that has had a receipt pings no sooner than any other
 *   REACH         asserts that the client stays with no node for 3 s without an answer
 */
#define FIRST_PING   2
#define BLOCKED_PING 38
#define HELD_PING    4
#define PONG_WAIT    4
#define HELD_WAIT    10
#define STUCK_AFTER  25
#define BOUND        50
#ifdef SLOW_SWEEP
#define SWEEPS 5
#else
#define SWEEPS 3
#endif

/* The node. dead_for counts the steps since its loop last ticked. */
bool is_stuck, is_frozen, has_unread, has_ping, is_unanswered, has_written;
byte dead_for, sweeps;

/* The client. quiet counts the steps since it last heard or first asked, and pinged those since its ping, from 1. */
bool is_held, has_asked, has_left;
byte ping_every = BLOCKED_PING, quiet, pinged, unanswered_for;

inline hear(is_receipt) {
  is_held = is_receipt; quiet = 0; pinged = 0; has_asked = false; is_unanswered = false
}

inline loop_step() {
  if
  :: !is_stuck && has_unread ->
     has_unread = false; is_unanswered = true;
     if
     :: has_ping -> has_ping = false; has_written = true; unanswered_for = 0; hear(false)
     :: else
     fi
  :: skip
  fi
}

inline sweep() {
#ifndef ONLY_READ
  is_unanswered = is_unanswered || has_unread;
#endif
  if
  :: has_written -> has_written = false; sweeps = 0
  :: !has_written && (sweeps > 0 || is_unanswered) -> sweeps++
  :: else
  fi;
  if
  :: sweeps == SWEEPS -> sweeps = 0; hear(true)
  :: else
  fi
}

#ifdef LATE_PING
#define PING_AFTER (has_asked -> FIRST_PING : ping_every)
#else
#define PING_AFTER (has_asked -> FIRST_PING : (is_held -> HELD_PING : ping_every))
#endif

inline client_step() {
  if
  :: pinged == 0 && !has_asked -> has_asked = true; has_unread = true; quiet = 0; ping_every = FIRST_PING
  :: skip
  fi;
  if
  :: pinged == 0 && quiet >= PING_AFTER ->
     pinged = 1; has_ping = true; has_unread = true;
     ping_every = (2 * ping_every > BLOCKED_PING -> BLOCKED_PING : 2 * ping_every)
  :: pinged == 0 && quiet < PING_AFTER -> quiet++
  :: pinged >= PONG_WAIT + (is_held -> HELD_WAIT : 0) -> has_left = true
  :: else -> pinged++
  fi
}

active proctype world() {
  do
  :: atomic {
       !has_left ->
       if
       :: is_stuck = true
       :: is_stuck = true; is_frozen = true
       :: skip
       fi;
       dead_for = dead_for + is_stuck;
       loop_step();
#if defined(NEVER_STOPS)
       if :: !is_frozen -> sweep() :: else fi;
#elif !defined(NO_RECEIPTS)
       if :: !is_frozen && dead_for <= STUCK_AFTER -> sweep() :: else fi;
#endif
       client_step();
       assert(!has_left || is_stuck);
       assert(dead_for <= BOUND);
#ifdef REACH
       unanswered_for = unanswered_for + (has_ping && !is_stuck);
       assert(unanswered_for < 30)
#endif
     }
  od
}
