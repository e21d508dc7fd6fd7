/*
 * A cancel whose pattern matches a group's members and its last job, which are on three shards.
 * internal/core/shard/machine/groups/cancels.go is the code.
 *
 * The last job and the members arrive in any order. The cancel visits each shard once, in any order, and may stop
 * for good between two visits. Members may be claimed and finished first. A cancelled member's report carries the pattern.
 *
 * Checked: a group that has lost a member to the cancel never starts its last job, and that job is not left behind.
 * Any other group starts it, unless the cancel has removed it.
 *
 * Broken: NO_PATTERN   a report is only a count
 *         FORGET_EARLY the pattern of a report that comes before the last job is not kept
 * REACH asserts that no report ever discards the last job, and must fail.
 */
#define N 2
mtype = { posted, waiting, claimed, finished, cancelled, held, started };
mtype member[N] = posted, last = posted;
bool visited[N + 1], reportPosted[N], keptPattern;
short left;

#define LOST_MEMBER (member[0] == cancelled || member[1] == cancelled)

inline release() {
  if
  :: last == held && left <= 0 -> last = started; assert(!LOST_MEMBER)
  :: else
  fi
}

inline hear(i) {
  reportPosted[i] = false;
#ifndef NO_PATTERN
  if
  :: member[i] == cancelled && last == held ->
     last = cancelled;
#ifdef REACH
     assert(false)
#endif
#ifndef FORGET_EARLY
  :: member[i] == cancelled && last == posted -> keptPattern = true
#endif
  :: else
  fi;
#endif
  left--;
  release()
}

#define MEMBER(i) \
  :: d_step { member[i] == posted -> member[i] = waiting } \
  :: d_step { member[i] == waiting -> member[i] = claimed } \
  :: d_step { member[i] == claimed -> member[i] = finished; reportPosted[i] = true } \
  :: d_step { !visited[i] && member[i] == waiting -> visited[i] = true; member[i] = cancelled; reportPosted[i] = true } \
  :: d_step { !visited[i] -> visited[i] = true } \
  :: d_step { reportPosted[i] -> hear(i) }

active proctype cluster() {
  do
  MEMBER(0) MEMBER(1)
  :: d_step { last == posted -> last = (keptPattern -> cancelled : held); left = left + N; release() }
  :: d_step { !visited[N] && last == held -> visited[N] = true; last = cancelled }
  :: d_step { !visited[N] -> visited[N] = true }
  :: timeout -> break
  od;
  assert(left == 0 && (last == cancelled || last == started && !LOST_MEMBER))
}
