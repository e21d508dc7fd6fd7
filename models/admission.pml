/* Giving up a take without the log (gateway/kernel/firstcopy.go).
 *
 * A client makes NR takes in one slot, one after another. At any time it may cancel the present one, or leave its
 * connection and send that take again on the next, of which it has NC. A connection that it has left goes on
 * delivering what it was given. A gateway holds each call back for any time, and then sends it. The shard
 * may apply a sent call at any later time, any number of times, or never. A new leader makes the gateway hold the call again.
 *
 * A gateway answers "nothing changed" by itself, for a cancel or for lack of room, if the take is a first
 * copy and its call has never been sent. Otherwise it logs a Close, and passes on the shard's answer.
 *
 * Checked: a take that was told "nothing changed" never removes a tuple, and one that was told of a tuple has removed it.
 *
 *   ANY_COPY      the gateway takes every request for a first copy
 *   NEW_SLOT      it does so for the first request that it sees in a slot, even without `fresh`
 *   ALWAYS_FRESH  the client sets `fresh` when it sends a take again
 *   OLD_REPLIES   the client reads replies from a connection that it has left
 *   HELD_AGAIN    a call that is held for a new leader counts as never sent
 *   REACH         asserts that no take is given up without the log
 */
#ifndef NR
#define NR 2
#endif
#ifndef NC
#define NC 3
#endif

#define NOTHING 1
#define TUPLE   2

/* A call's place. */
#define NONE 0
#define HELD 1
#define SENT 2

typedef Connection {
  chan up = [2 * NR] of { byte, bool, bool };  /* seq, fresh, cancel */
  byte last_seq, running, call;
  bool is_first, is_close, was_sent;
  /* The client has yet to read this reply. It would ignore any earlier one. */
  byte reply_seq, reply
}
Connection conn[NC];

/* The client. */
byte seq, at;
bool is_open, has_cancelled;
byte told[NR + 1];

/* What the shard has been sent, and its record of the slot. */
bool take_sent[NR + 1], close_sent[NR + 1], removed[NR + 1];
byte record_seq, record;

inline check(n) {
  assert(!(told[n] == NOTHING && removed[n]));
  assert(told[n] != TUPLE || removed[n])
}

inline read_reply(c) {
  told[seq] = conn[c].reply; is_open = false; has_cancelled = false; check(seq)
}

active proctype client() {
  do
  :: d_step { !is_open && seq < NR -> seq++; is_open = true; conn[at].up!seq, seq == 1, false }
  :: d_step { is_open && !has_cancelled -> has_cancelled = true; conn[at].up!seq, false, true }
  :: d_step {
       at < NC - 1 -> at++;
       if
#ifdef ALWAYS_FRESH
       :: is_open -> conn[at].up!seq, true, has_cancelled
#else
       :: is_open -> conn[at].up!seq, false, has_cancelled
#endif
       :: else
       fi
     }
  :: d_step { is_open && conn[at].reply_seq == seq -> read_reply(at) }
#ifdef OLD_REPLIES
  :: d_step { is_open && at > 0 && conn[at - 1].reply_seq == seq -> read_reply(at - 1) }
#endif
  od
}

#define C conn[me]

inline answer(outcome) {
  C.reply_seq = C.running; C.reply = outcome;
  C.running = 0; C.call = NONE; C.is_first = false; C.is_close = false; C.was_sent = false
}

inline give_up() {
  if
  :: C.is_first && C.call == HELD && !C.was_sent ->
#ifdef REACH
     assert(false);
#endif
     answer(NOTHING)
  :: else -> C.is_close = true; C.is_first = false; C.call = HELD
  fi
}

active [NC] proctype gateway() {
  byte me = _pid - 1, n;
  bool fresh, cancel;
  do
  :: atomic {
       C.up?n, fresh, cancel;
       if
       :: n != C.running ->
#if defined(ANY_COPY)
          C.is_first = true;
#elif defined(NEW_SLOT)
          C.is_first = C.last_seq < n;
#else
          C.is_first = C.last_seq < n && (fresh || C.last_seq != 0);
#endif
          C.last_seq = n; C.running = n; C.is_close = false; C.was_sent = false;
          C.call = (cancel -> NONE : HELD);
          if
          :: give_up()  /* It is cancelled already, or there is no room for it. */
          :: !cancel
          fi
       :: n == C.running && cancel && !C.is_close -> give_up()
       :: else
       fi;
       n = 0; fresh = false; cancel = false
     }
  :: d_step {
       C.call == HELD -> C.call = SENT; C.was_sent = true;
       if
       :: C.is_close -> close_sent[C.running] = true
       :: else -> take_sent[C.running] = true
       fi
     }
  :: d_step {
       C.call == SENT -> C.call = HELD;
#ifdef HELD_AGAIN
       C.was_sent = false
#endif
     }
  :: d_step { C.call == SENT && record_seq == C.running -> answer(record) }
  od
}

/* It runs only a request that is newer than the slot's record. */
active [NR] proctype shard() {
  byte n = _pid - NC;
  do
  :: d_step { take_sent[n] && record_seq < n -> record_seq = n; record = TUPLE; removed[n] = true; check(n) }
  :: d_step { close_sent[n] && record_seq < n -> record_seq = n; record = NOTHING }
  od
}
