/*
 * Fan-in: a group's members are on one shard, their results on a second, and its last job on a third.
 * internal/core/shard/machine/groups/fanin.go and reports.go are the code.
 *
 * Each shard is a linearizable log, and outboxes deliver once and in order. The last job and the
 * members are posted together, and arrive in any order. Members are claimed, finished, parked, requeued and cancelled.
 * With ALLOW, a parked member does not hold its group back.
 *
 * Checked: the last job appears once, only after every member has ended and its results are stored, and
 * it has appeared when nothing is left to do. A wait for the members ends no sooner.
 *
 * Broken: EARLY_REPORT  a report does not wait for the finish's results
 *         STAYS_MEMBER  (ALLOW) a parked member is reported, and again once it has been requeued
 *         NO_EARLY_END  a report that comes before the last job is dropped
 *         BLIND_WAIT    a wait does not see reports
 *         EARLY_IS_DONE a report that has come before the last job no longer counts as work
 * REACH asserts that the last job never appears, and must fail.
 */
#define N 2
mtype = { posted, waiting, claimed, parked, finished, cancelled };
mtype member[N] = posted;
bool inGroup[N] = true, excused[N], resultPosted[N], resultStored[N], reportHeld[N], isHeld;
byte reportsPosted, appeared, requeues;
short left;

#define ENDED(i) (member[i] == cancelled || excused[i] || resultStored[i])
#ifdef BLIND_WAIT
#define REPORTS false
#else
#define REPORTS (reportHeld[0] || reportHeld[1] || reportsPosted > 0)
#endif
#ifdef EARLY_IS_DONE
#define EARLY false
#else
#define EARLY (left < 0)
#endif
#define BUSY(i) (member[i] != finished && member[i] != cancelled || resultPosted[i])

inline release() {
  if
  :: isHeld && left <= 0 ->
     isHeld = false; left = 0; appeared++;
     assert(appeared == 1 && ENDED(0) && ENDED(1));
#ifdef REACH
     assert(false)
#endif
  :: else
  fi
}

inline park(i) {
  member[i] = parked;
#ifdef ALLOW
  reportsPosted = reportsPosted + inGroup[i]; excused[i] = true;
#ifndef STAYS_MEMBER
  inGroup[i] = false
#endif
#endif
}

#ifdef EARLY_REPORT
#define MAY_REPORT(i) true
#else
#define MAY_REPORT(i) !resultPosted[i]
#endif

#define MEMBER(i) \
  :: d_step { member[i] == waiting -> member[i] = claimed } \
  :: d_step { member[i] == claimed -> member[i] = finished; resultPosted[i] = true; reportHeld[i] = inGroup[i] } \
  :: d_step { member[i] == claimed -> park(i) } \
  :: d_step { member[i] == parked && requeues < 2 -> member[i] = waiting; requeues++ } \
  :: d_step { member[i] == waiting || member[i] == parked -> member[i] = cancelled; reportsPosted = reportsPosted + inGroup[i] } \
  :: d_step { resultPosted[i] && !resultStored[i] -> resultStored[i] = true } \
  :: d_step { resultPosted[i] && resultStored[i] -> resultPosted[i] = false } \
  :: d_step { reportHeld[i] && MAY_REPORT(i) -> reportHeld[i] = false; reportsPosted++ }

active proctype cluster() {
  bool lastPosted = true;
  do
  MEMBER(0) MEMBER(1)
  :: d_step { member[0] == posted -> member[0] = waiting; member[1] = waiting }
  :: d_step { lastPosted -> lastPosted = false; isHeld = true; left = left + N; release() }
  :: d_step {
       reportsPosted > 0 -> reportsPosted--;
#ifdef NO_EARLY_END
       left = left - isHeld;
#else
       left--;
#endif
       release()
     }
  :: !EARLY && !BUSY(0) && !BUSY(1) && !REPORTS && appeared == 0 -> assert(false)
  :: timeout -> break
  od;
  assert(appeared == 1 && left == 0)
}
