/*
 * Counting a group again after a recovery, while its members end and move between two shards. Its last job is on a third.
 * internal/core/shard/machine/groups/recount.go is the code.
 *
 * Each shard is a linearizable log, and outboxes deliver once and in order. The last job's shard has just
 * begun, and set its count to zero. The others begin by themselves or on another's word.
 *
 * A shard reports the members that it holds by a walk, one at a time, while they come and go on both sides of its place.
 *
 * Checked: the last job appears only once no member is left, and has appeared when nothing is left to do.
 *
 * Broken: OLD_REPORTS  a report from before its sender began is heeded
 *         NO_TRANSIT   a member that was on its way is not reported
 *         ONE_STAGE    the last job may appear once all shards have begun
 *         NO_CORRECTION a member that leaves before the walk has reached it is never counted
 *         EARLY_STAGE  a shard enters the next stage before its walk has ended
 * REACH asserts that the last job never appears, and must fail.
 */
#define LAST 2
mtype = { member, ended, counted, stage };
chan box[9] = [12] of { mtype, byte };
#define BOX(from, to) box[3 * (from) + to]
byte own[3], heard[9], here[2], unwalked[2], alive = 3, moves;
short left;
bool appeared;

#define ALL(s, n) (heard[s] >= n && heard[3 + s] >= n && heard[6 + s] >= n)
#ifdef ONE_STAGE
#define ENOUGH 2
#else
#define ENOUGH 3
#endif

inline nextStage(s) {
  own[s]++; heard[4 * (s)] = own[s];
  BOX(s, (s + 1) % 3)!stage, own[s]; BOX(s, (s + 2) % 3)!stage, own[s]
}

inline begin(s) {
  nextStage(s); unwalked[s] = here[s]
}

inline leave(s) {
  if
  :: unwalked[s] > 0 ->
     unwalked[s]--;
#ifndef NO_CORRECTION
     BOX(s, LAST)!counted, 1
#endif
  :: here[s] > unwalked[s]
  fi;
  here[s]--
}

inline receive(from, to) {
  BOX(from, to)?kind, n;
  old = own[to] > 0 && heard[3 * from + to] == 0;
  if
  :: kind == stage ->
     if
     :: own[to] == 0 -> begin(to % 2)
     :: else
     fi;
     heard[3 * from + to] = n
  :: kind == counted -> left = left + n
  :: kind == ended ->
#ifdef OLD_REPORTS
     old = false;
#endif
     left = left - 1 + old
  :: kind == member ->
     here[to % 2]++;
#ifndef NO_TRANSIT
     if
     :: old -> BOX(to, LAST)!counted, 1
     :: else
     fi;
#endif
     if
     :: unwalked[to % 2] > 0 -> unwalked[to % 2]++; BOX(to, LAST)!ended, 1
     :: skip
     fi
  fi;
  kind = 0; n = 0; old = false
}

#ifdef EARLY_STAGE
#define WALKED(s) true
#else
#define WALKED(s) (s == LAST || unwalked[s % 2] == 0)
#endif
#define HEAR(from, to) :: atomic { nempty(BOX(from, to)) -> receive(from, to) }
#define ADVANCE(s) :: atomic { own[s] > 0 && own[s] < 3 && WALKED(s) && ALL(s, own[s]) -> nextStage(s) }
#define MEMBERS(s) \
  :: atomic { own[s] == 0 -> begin(s) } \
  :: atomic { unwalked[s] > 0 -> unwalked[s]--; BOX(s, LAST)!counted, 1 } \
  :: atomic { here[s] > 0 -> leave(s); alive--; BOX(s, LAST)!ended, 1 } \
  :: atomic { here[s] > 0 && moves < 2 -> leave(s); moves++; BOX(s, 1 - s)!member, 1 }

active proctype cluster() {
  mtype kind;
  byte n;
  bool old;
  atomic { here[0] = 2; here[1] = 1; nextStage(LAST) }
  do
  MEMBERS(0) MEMBERS(1)
  ADVANCE(0) ADVANCE(1) ADVANCE(2)
  HEAR(0, 1) HEAR(0, 2) HEAR(1, 0) HEAR(1, 2) HEAR(2, 0) HEAR(2, 1)
  :: atomic {
       !appeared && own[LAST] >= ENOUGH && left <= 0 -> appeared = true; assert(alive == 0);
#ifdef REACH
       assert(false)
#endif
     }
  :: timeout -> break
  od;
  assert(appeared && left == 0)
}
