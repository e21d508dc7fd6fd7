/* A claim whose read of a parameter runs beside its commit.
 *
 * The job's shard has a leader that proposes the claim, sends a notice, and then applies the claim
 * or falls. The next leader may or may not have the entry, and gets the request again. The parameter is
 * a linearizable register on another shard. An observer writes it, and then looks for the job.
 *
 * Checked: the claim's read takes effect after the claim. So if the observer found the job unclaimed
 * after its write, or added the job after its write, the claim brings the new value.
 *
 * Broken variants (define one):
 *   READ_PASSES    the leader answers a read of the job's bag while the noticed claim is in flight
 *   OLD_NOTICE     the gateway trusts the notice of a leader that did not answer the request
 *   STALE_PICK     the notice holds although the claim got a younger job than the leader picked
 *   WITH_REQUEST   the gateway reads as it sends the request, without a notice
 * REACH asserts that no answer uses a read made before the commit, so it must fail too.
 */
#define LEADERS 2
#define UNREAD  2

bit param;
byte term = 1;
bool claimed, in_flight;
byte noticed;                     /* the term of the last notice that still holds */
bool replaced;                    /* an update ahead of the claim has put a new job in the pick's place */

/* In the gateway. */
byte heard, early = UNREAD;
bool answered, answer_noticed;

/* For the checks only. */
bool must_be_new, read_before_commit;

active proctype observer() {
  param = 1;
  if
#ifdef READ_PASSES
  :: d_step { must_be_new = !claimed }
#else
  :: d_step { !in_flight -> must_be_new = !claimed }
#endif
  :: d_step { !claimed -> must_be_new = true; replaced = in_flight }
  fi
}

active proctype leader() {
  do
  :: d_step { !in_flight && !answered -> in_flight = true; noticed = term; replaced = false }
  :: d_step { in_flight -> in_flight = false; claimed = true; answered = true;
#ifdef STALE_PICK
       answer_noticed = true
#else
       answer_noticed = !replaced
#endif
     }
  :: atomic { in_flight && term < LEADERS -> term++; in_flight = false;
       if
       :: claimed = true
       :: skip
       fi
     }
  :: d_step { term > 1 && !in_flight && !answered -> claimed = true; answered = true;  /* it sends no notice */
#ifdef OLD_NOTICE
       answer_noticed = true
#endif
     }
  od
}

/* A leader's notice comes before its answer, since a stream keeps its order. */
active proctype gateway() {
  bit value;
#ifdef WITH_REQUEST
  early = param;
  answered;
#else
  do
  :: d_step { noticed > heard -> heard = noticed; early = UNREAD }
  :: d_step { heard && early == UNREAD -> early = param; read_before_commit = !claimed }
  :: answered && heard == noticed -> break
  od;
#endif
  value = (answer_noticed && early != UNREAD -> early : param);
  assert(value || !must_be_new);
#ifdef REACH
  assert(!(answer_noticed && read_before_commit))
#endif
}
