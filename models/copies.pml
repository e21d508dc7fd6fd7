/* A gateway's copy of one tuple, used by a finish that prechecks a keep-best against it, and then
 * claims a job and reads it again.
 *
 * The tuple's shard is a linearizable register with a version. A call to it is sent, served and
 * answered in three steps, so its answer may be of any age. Anyone may write any value at any time,
 * so a best score may fall as well as rise.
 *
 * Checked: each read returns a value that the tuple had at some instant of the read's window. That of
 * the precheck opens when the finish begins. That of the claim's read opens when the claim commits,
 * or when the finish's own write to the tuple arrives.
 *
 * Broken variants (define one):
 *   NO_CHECK         a copy is used without a version check
 *   EARLIER_CHECK    a read trusts a check that was sent before it began
 *   VERSION_REPEATS  the version is a count that can come round again
 *   BEFORE_COMMIT    the claim's read trusts a check that was sent along with the finish
 *   OWN_WRITE        it trusts the commit notice although the finish writes to the tuple
 *   OLD_NOTICE       it trusts the notice of a leader that did not run this request
 * REACH asserts that no read is served by a check that followed a notice, so it must fail too.
 */
#define WRITES 2
#define CHECKS 2

/* On the tuple's shard. */
bit value;
byte version = 1;
byte writes;

/* Calls. A check is known by its number, in the order of sending. */
#define IDLE   0
#define SENT   1
#define SERVED 2
byte fetch, fetched_version;
bit fetched_value;
byte checks_sent, check[CHECKS + 1], checked_version[CHECKS + 1];

/* In the gateway. */
byte copy_version, confirmed_version, confirmed_by;
bit copy_value;
byte earliest;                    /* the first check that the read may use */
bool fetch_is_ours;

/* For the checks only: a bit for each value that the tuple has had in the window. */
byte seen;

inline write(v) {
  value = v;
#ifdef VERSION_REPEATS
  version = version % 2 + 1;
#else
  version++;
#endif
  seen = seen | 1 << value
}

inline open_window() { seen = 1 << value }

active proctype others() {
  do
  :: d_step { writes < WRITES -> writes++; write(0) }
  :: d_step { writes < WRITES -> writes++; write(1) }
  od
}

active proctype fetches() {
  do
  :: d_step { fetch == IDLE -> fetch = SENT; fetch_is_ours = true }
  :: d_step { fetch == SENT -> fetch = SERVED; fetched_value = value; fetched_version = version }
  :: d_step { fetch == SERVED -> fetch = IDLE; copy_value = fetched_value; copy_version = fetched_version }
  :: d_step { checks_sent < CHECKS -> checks_sent++; check[checks_sent] = SENT }
  od
}

/* Checks are served and answered in any order. */
active [CHECKS] proctype checks() {
  byte n = _pid - 1;
  d_step { check[n] == SENT -> check[n] = SERVED; checked_version[n] = version };
  d_step { confirmed_version = checked_version[n]; confirmed_by = n; checked_version[n] = 0 }
}

#ifdef NO_CHECK
#define CONFIRMED (copy_version)
#else
#define CONFIRMED (copy_version && copy_version == confirmed_version && confirmed_by >= earliest)
#endif
#ifdef EARLIER_CHECK
#define NEXT_CHECK checks_sent
#else
#define NEXT_CHECK (checks_sent + 1)
#endif

inline read() {
  fetch_is_ours = false;
  if
  :: d_step { CONFIRMED -> assert(seen >> copy_value & 1); from_copy = true }
  :: d_step { fetch_is_ours && fetch == SERVED -> assert(seen >> fetched_value & 1); from_copy = false }
  fi
}

active proctype finish() {
  bool noticed, from_copy;
  byte after_notice;

  d_step { open_window(); earliest = NEXT_CHECK };
  read();                         /* the precheck */

#ifdef BEFORE_COMMIT
  d_step { noticed = true; after_notice = NEXT_CHECK };
#endif
  if                              /* a leader may send a notice, leave this request for later, and fall */
  :: d_step { after_notice = NEXT_CHECK;
#ifdef OLD_NOTICE
       noticed = true
#endif
     }
  :: skip
  fi;
  open_window();                  /* the claim commits */
  if
  :: d_step { noticed = true; after_notice = NEXT_CHECK }
  :: skip
  fi;
  if                              /* the finish's effects arrive */
  :: d_step { write(1 - value); open_window();
#ifndef OWN_WRITE
       noticed = false
#endif
     }
  :: skip
  fi;
  earliest = (noticed -> after_notice : NEXT_CHECK);
  read();
#ifdef REACH
  assert(!(from_copy && noticed && writes > 0))
#endif
}
