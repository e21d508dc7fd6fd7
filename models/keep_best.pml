/* Where the check of a keep-best may stand in a finish.
 *
 * The finish commits on the job's shard J. The best tuple is on B, and is at first higher than the finish's
 * score. Someone may lower it at any time. A check is a read of B, and leaves no trace there. The gateway
 * may die at any step, and its worker with it, so that nobody retries. J delivers what it has logged.
 *
 * Checked: if the finish commits, its keep-best takes effect once, between the finish's start and its
 * acknowledgement. So it must win if the tuple was lowered before the start, and must not if that was
 * after the acknowledgement.
 *
 * By default the check comes before the commit. These put it beside the commit (define one):
 *   UNLOGGED    J does not log the update, and the gateway sends it if the check says that it wins
 *   LOGGED      J logs and delivers it, and the gateway does not wait for that if the check says that it loses
 *   VERSIONED   as LOGGED, and B applies it only if the tuple still has the version that the gateway knew
 *   CANCELLED   as LOGGED, and the gateway tells J to drop it, without waiting for J to log that
 *   RECEIPT     as LOGGED, but B logs the check, and drops an update that it has a receipt for
 * Only RECEIPT holds, and its check is a commit on B.
 */
#define HIGH 0
#define LOW  1
#define WON  2

#if defined(LOGGED) || defined(VERSIONED) || defined(CANCELLED) || defined(RECEIPT)
#define J_LOGS_IT
#endif

byte best = HIGH;
bool started, committed, acknowledged, gateway_ended;
bool in_outbox, receipt, cancel_sent;

/* For the checks only. */
bool must_win, must_lose;

inline apply() {
  if
  :: best == LOW -> best = WON
  :: else
  fi
}

active proctype lowerer() {
  d_step { best = LOW; must_win = !started; must_lose = acknowledged }
}

active proctype shard_j() {
  do
  :: d_step { in_outbox -> in_outbox = false;
#ifdef VERSIONED
       if
       :: best == HIGH -> apply()
       :: else
       fi
#else
       if
       :: !receipt -> apply()
       :: else
       fi
#endif
     }
  :: d_step { cancel_sent && in_outbox -> in_outbox = false }
  od
}

active proctype gateway() {
  bool checked, loses;
  started = true;
  do
  :: d_step { !checked -> checked = true; loses = best != LOW;
#ifdef RECEIPT
       receipt = loses
#endif
     }
#if defined(J_LOGS_IT)
  :: d_step { !committed -> committed = true; in_outbox = true }
#elif defined(UNLOGGED)
  :: d_step { !committed -> committed = true }
  :: d_step { committed && checked && !loses -> apply(); loses = true }
#else
  :: d_step { !committed && checked -> committed = true; in_outbox = !loses }
#endif
#ifdef UNLOGGED
  :: committed && checked && loses -> acknowledged = true; break
#else
  :: committed && checked && (loses || !in_outbox) ->
#ifdef CANCELLED
     cancel_sent = loses;
#endif
     acknowledged = true; break
#endif
  :: break                        /* it dies */
  od;
  gateway_ended = true
}

active proctype audit() {
  d_step { gateway_ended && committed && !in_outbox && best != HIGH ->
    assert(!must_win || best == WON);
    assert(!must_lose || best == LOW)
  }
}
