/* Telling a worker that it has lost a claim (internal/core/gateway/leases/losses.go).
 *
 * A claim may end at any time. Its gateway reports it to each leader, which says in the answer, or in that to a later
 * heartbeat, that it has ended. The gateway tells the worker once and forgets the claim. Leaders change, and the worker
 * reconnects, which drops the frames that are on their way. A suspended worker is one that is slow to take a step.
 * The notice may overtake the reply that brings the claim.
 * A run is stopped only if its claim has ended, and no state is stuck with such a run going on.
 *
 *   NO_RETELL   a gateway does not report its claims to a new leader
 *   NO_MISSING  a leader says nothing of a reported claim that has already ended
 *   NO_RELIST   a worker does not list its claim on a new connection
 *   NO_EARLY    a worker ignores a notice of a claim that it does not have yet
 *   REACH       asserts that no run is stopped after both a new leader and a new connection
 */
#define CHANGES 2

bool ended;
/* The leader knows the connection that was reported to it, and lists it once the claim has ended. 0 is none. */
byte term = 1, attached, listed;
/* This is the gateway of the worker's latest connection. Its token is the term that it last heard of. */
byte connection = 1, token = 1;
bool holds = true, untold = true;
/* These are on their way to the gateway, and to the worker. */
bool answer, grant = true, notice;
bool running, lostEarly, stopped;

active proctype takeBack() {
end:
  atomic { ended = true; listed = attached; attached = 0 }
}

active proctype elections() {
end:
  do
  :: atomic { term <= CHANGES -> term++; attached = 0; listed = 0; if :: answer = false :: skip fi }
  :: break
  od
}

active proctype gateway() {
end:
  do
  :: atomic { holds && token != term -> token = term;
#ifndef NO_RETELL
       untold = true
#endif
     }
  :: atomic { holds && untold && token == term -> untold = false;
       if
       :: !ended -> attached = connection
#ifdef NO_MISSING
       :: else
#else
       :: else -> answer = true
#endif
       fi }
  :: atomic { holds && !answer && token == term && listed == connection -> answer = true }
  :: atomic { answer -> answer = false; notice = notice || holds; holds = false }
  od
}

active proctype worker() {
end:
  do
  :: atomic { grant -> grant = false; stopped = lostEarly; running = !lostEarly }
  :: atomic { notice -> notice = false; assert(ended);
       if
       :: running -> running = false; stopped = true
#ifdef NO_EARLY
       :: else
#else
       :: else -> lostEarly = true
#endif
       fi }
  od
}

active proctype network() {
end:
  do
  :: atomic { connection <= CHANGES -> connection++; answer = false; notice = false; lostEarly = false; token = 0;
       /* An unanswered request is repeated, and wins the same claim. */
#ifdef NO_RELIST
       holds = grant;
#else
       holds = grant || running;
#endif
       untold = holds }
  :: break
  od
}

active proctype ending() {
  timeout -> assert(stopped && !running);
#ifdef REACH
  assert(term == 1 || connection == 1)
#endif
}
