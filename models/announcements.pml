/* A slot that goes on before its last result is stored (internal/client/loop/announce.go).
 *
 * The worker announces the result to every node, and starts the next job once all have answered, or else once the result
 * is stored. That job reads at any node. Messages are lost, nodes restart, and storing takes any time.
 * A job that has missed the result never counts.
 *
 *   ANY_NODE    one node's answer is enough
 *   FORGETS     a restarted node serves reads at once
 *   NO_LAPSE    a job counts although the announcement has run out under it
 *   REACH       asserts that no job starts before the result is stored
 */
#define NODES 2

bool stored, lapsed, lapsed_unstored;
bool holds[NODES], answered[NODES];

active [NODES] proctype node() {
end:
  do
  :: atomic { !answered[_pid] -> holds[_pid] = true; answered[_pid] = true }
  :: atomic { holds[_pid] && (stored || lapsed) -> holds[_pid] = false }
#ifdef FORGETS
  :: holds[_pid] = false
#else
  :: holds[_pid] = answered[_pid] /* It restarts, and its folder has the mark. */
#endif
  od
}

/* The worker's time runs out before any node's. */
active proctype time() { atomic { lapsed = true; lapsed_unstored = !stored } }

active proctype finish() { stored = true }

active proctype slot() {
  bool missed;
#ifdef ANY_NODE
  answered[0] || answered[1] || stored;
#else
  answered[0] && answered[1] || stored;
#endif
#ifdef REACH
  assert(stored);
#endif
  if
  :: !holds[0]
  :: !holds[1]
  fi;
  missed = !stored;
  if
#ifndef NO_LAPSE
  :: lapsed_unstored /* The job goes back. */
#endif
  :: else -> assert(!missed)
  fi
}
