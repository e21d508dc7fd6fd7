/* One attempt of an open take, and the copies of its request that a client sends on two connections in turn.
 *
 * A gateway may end a first copy with no entry in any log: it passes a hinted attempt over, holds it back, or
 * hears a refusal for lack of room. The attempt then stays open, and the client's cancels may cross that reply.
 * A connection keeps order, and a client reads only from its last. take_library.pml has the later attempts.
 *
 * Broken variant:
 *   FORGET_REPLY  a cancel makes its attempt, although its connection has had the last reply
 * REACH asserts that a request which comes cancelled never wins, so it must fail too.
 */
#define OPEN    0
#define WON     1
#define NOTHING 2

byte logged;                      /* in the shard's log */
chan up[2] = [3] of { bool };     /* whether a copy is a cancel */
byte reply[2];                    /* the first final reply of each connection */
bool take_sent, close_sent;       /* either may reach the shard at any later time */
byte told;

active proctype client() {
  byte conn, copies;
  bool cancel, came_cancelled;
  do
  :: !told && !cancel -> cancel = true; came_cancelled = (copies == 0)
  :: !told && copies < 3 -> up[conn] ! cancel; copies++
  :: !told && conn == 0 -> conn = 1
  :: !told && reply[conn] -> told = reply[conn]
#ifdef REACH
  :: assert(!(came_cancelled && told == WON))
#endif
  :: assert(!(told == NOTHING && logged == WON))
  od
}

inline answer(a) { reply[g] = (reply[g] -> reply[g] : a) }

active [2] proctype gateway() {
  byte g = _pid - 1;
  bool cancel;
  do
  :: up[g] ? cancel ->
     if
     :: g == 0 && !reply[g] -> answer(NOTHING)
     :: if
#ifndef FORGET_REPLY
        :: cancel && reply[g] -> close_sent = true
#endif
        :: !cancel && reply[g] -> break   /* a client repeats nothing else on one connection */
        :: else -> take_sent = true
        fi;
        logged != OPEN -> answer(logged)
     fi
  od
}

active proctype shard() {
  if
  :: take_sent -> logged = WON
  :: take_sent || close_sent -> logged = NOTHING
  fi
}
