/* A read from a gateway that asks the leader and a follower, its attester, at the same time.
 *
 * The group has three voters. L leads term 1. The third replica can win term 2 with the attester's vote, and L
 * need not hear of that. The attester's folder may be copied. The copy takes a later start, and votes only once L knows that
 * start (twins.pml). Its original goes on running, and the gateway cannot tell which of the two is the later.
 * The new leader then changes the value.
 *
 * Checked: a read that begins after that write does not return the old value.
 *
 * Broken variants (define one):
 *   EARLIER_REPLY  the gateway trusts a reply to a question that it asked before the read began
 *   ANY_REPLY      it trusts a reply that differs from the one that the leader expected
 *   NO_START       the leader does not compare the expected start with the latest that it knows
 * REACH asserts that no read ends by an attester's word, so it must fail too.
 */
#define WORD(process) (2 * term[process] + process)

/* The attester's original is process 0, and its copy is 1. A process's number is its start. */
byte term[2] = 1;
bit start_known_to_l;
bool written;

active proctype others() {
  if
  :: start_known_to_l = 1
  :: skip
  fi;
  term[start_known_to_l] = 2;
  written = true
}

inline ask(reply) {
  if
  :: reply = WORD(0)
  :: d_step { start_known_to_l -> reply = WORD(1) }
  fi
}

active proctype gateway() {
  byte expects, reply;
  bool must_be_new, answered;
  ask(expects);
#ifdef EARLIER_REPLY
  ask(reply);
#endif
  must_be_new = written;
  do
#ifdef NO_START
  :: d_step { !answered && expects / 2 == 1 -> answered = true }
#else
  :: d_step { !answered && expects == 2 + start_known_to_l -> answered = true }
#endif
  :: !reply -> ask(reply)
  :: answered && reply -> break
  od;
#ifndef ANY_REPLY
  reply == expects;
#endif
  assert(!must_be_new);
#ifdef REACH
  assert(false)
#endif
}
