/*
 * Vouching while the members change. Replicas 0, 1 and 2 vote and 3 is a learner. Leaders
 * promote 3 and remove 1 or 2, one change at a time, and replica 0's disk goes back in
 * time. Messages are as in vouch.pml, and internal/core/consensus/vouch.go is the code.
 *
 * A leader appends an empty entry and then changes. Each entry has a bit of its own, in order
 * of term and index, so a log is a set and the larger number is the more up to date. A
 * replica goes by the last change that it knows to be committed. One that has been
 * removed may run and answer for as long as it has not heard so. A follower may get the
 * commit index without the leader's last entry.
 *
 * With JOINT, as from cluster version 3, the promotion also names the voter that is to go. Until the
 * next change, a majority is one of the old voters and one of the new. That change removes either of the two.
 * With GROW, as in a restore, only replica 1 votes at first, and 0 and 2 join it in one such change.
 * With N=5 and RESIZE=5, the two LEAVERS are learners that get their votes one by one, and with RESIZE=3 they are
 * voters that go. With N=6 and JOINT, five voters swap one.
 *
 * Checked: no term has two leaders, every leader has every entry that is committed in an
 * earlier term, and no replica that lacks one could be elected. With OUTLIVES, the two replicas in that
 * bit set can at all times elect one of themselves, so the shard outlives the others, together or one by one.
 *
 * Sizes:  terms up to T (2), and C (2) changes in each log. Those in the bit set RUNNERS (all) run.
 *         LEARNER (3) may be 0, so that the disk that goes back is the promoted replica's.
 *         Those in the bit set LEAVERS (1 and 2) may be removed.
 *         EMPTY restores only the first disk, and not a backup from any moment.
 *         SHRINK also removes a replica outside RUNNERS from three voters. A cluster
 *         does that only to a node that is gone for good, so it is one bad disk more than is
 *         promised, and is checked with T=1 and whole logs only.
 * Broken: OLD_MEMBERS   the replica goes by the membership on its disk
 *         NO_PENDING    it ignores changes that are not known to be committed
 *         BARE_MEMBERS  (SHRINK) a learner's membership comes without a floor
 *         HALF          answers from half the voters are enough
 *         TWO_SILENT    (N=5) two of five voters may be silent
 *         NO_FENCE      it does not fence a removed voter
 *         AT_ONCE       (JOINT) the new voters take over with no joint step
 *         NEW_ONLY      (JOINT) vouching is content with a majority of the new voters
 *         BACK_LEADING  (JOINT) a leader that goes back to the old voters commits with the new ones on its way
 *         ONE_BY_ONE    (GROW) 0 gets its vote before 2
 *         OUTLIVES without JOINT, which is the order of cluster version 2
 * REACH asserts that it never rejoins by a membership that it had not known, and must fail.
 */
#ifndef N
#define N 4
#endif
#define ALL ((1 << N) - 1)
#ifndef T
#define T 2
#endif
#ifndef C
#define C 2
#endif
#ifndef RUNNERS
#define RUNNERS ALL
#endif
#ifndef LEARNER
#define LEARNER (N - 1)
#endif
#ifndef LEAVERS
#define LEAVERS 6
#endif
#ifdef GROW
#define LEARNERS 13
#elif defined(RESIZE)
#define LEARNERS (RESIZE == 5 -> LEAVERS : 0)
#else
#define LEARNERS BIT(LEARNER)
#endif
#define ENTRIES (T * (C + 1))

#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TAKES_PART(i) ((i) != 0 || !asking)
#define FLOOR(i) ((i) == 0 -> floor : 0)

/* A membership is named by the entry that made it. Entry 0 is never a change, and names the first. */
#define VOTERS(i) voters[known[i]]
#define VOTES(i) (VOTERS(i) & BIT(i))
#define OLD(m) (voters[m] & ~incoming[m])
#define NEW(m) (voters[m] & ~outgoing[m])
#define MOST(s, of) (2 * COUNT((s) & (of)) > COUNT(of))
#define MAJORITY(s, i) (MOST(s, OLD(known[i])) && MOST(s, NEW(known[i])))
#define LISTENS(i, c) (i != c && !(removed[known[i]] & BIT(c)))
#define HOLDS(l, m) ((m) == 0 || ((l) & BIT(m)))
#define FIRST_ENTRY(t) (((t) - 1) * (C + 1))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[N], role[N], held[N], voted;
short log[N], commitLog[N];             /* and the part that is known to be committed */
byte known[N];                          /* the last membership in that part */
byte voters[ENTRIES], removed[ENTRIES]; /* by entry; no voters if it is not a change */
byte incoming[ENTRIES], outgoing[ENTRIES]; /* the voters of only one side of a joint membership */

byte backupTerm, forgottenTerm;
short backupLog, backupCommitLog;
bit backupVoted, restored, asking;
byte answered, heardTerm, fence, newest;
short floor;
short changes;                          /* those in the logs that were answered */

short leaderLog[T + 1], committed[T + 1];

hidden byte k, j, set, enough, needsFence;
hidden short entries;

inline raise(i, t) {
  if
  :: term[i] < t -> term[i] = t; voted = voted & ~BIT(i); role[i] = FOLLOWER; held[i] = 0
  :: else
  fi
}

inline check() {
  entries = 0;
  for (k : 1 .. T) {
    assert(leaderLog[k] == 0 || (entries & ~leaderLog[k]) == 0);
    entries = entries | committed[k]
  }
  for (k : 0 .. N - 1) {
    set = 0;
    for (j : 0 .. N - 1) {
      set = set | (TAKES_PART(j) && (j == k || LISTENS(j, k)) && log[k] >= log[j] && log[k] >= FLOOR(j) -> BIT(j) : 0)
    }
    assert((entries & ~log[k]) == 0 || !(RUNNERS & set & VOTES(k)) || !MAJORITY(set, k))
  }
  skip
}

#ifdef OUTLIVES
/* One of the two has the longer log, and needs no vote but the other's. */
inline check_outlives() {
  set = 0;
  for (k : 0 .. N - 1) {
    for (j : 0 .. N - 1) {
      set = set | ((BIT(k) | BIT(j)) == OUTLIVES && VOTES(k) && LISTENS(j, k) && log[k] >= log[j] && MAJORITY(OUTLIVES, k))
    }
  }
  assert(set)
}
#endif

/* Sets j to the last change in a log, and set to their number. */
inline last_change(l) {
  j = 0; set = 0;
  for (k : 1 .. ENTRIES - 1) {
    if
    :: voters[k] && ((l) & BIT(k)) -> j = k; set++
    :: else
    fi
  }
  skip
}

#define SETTLED(c) (role[c] == LEADER && committed[term[c]] == log[c] && VOTES(c))
#ifdef SHRINK
#define MAY_GO(x, c) (COUNT(VOTERS(c)) > ((RUNNERS & BIT(x)) -> 3 : 2))
#else
#define MAY_GO(x, c) (COUNT(VOTERS(c)) > 3)
#endif
#define JOINED(c) incoming[known[c]]
#if defined(GROW) && defined(ONE_BY_ONE)
#define CHANGES(c) \
  :: d_step { SETTLED(c) && VOTERS(c) != 7 -> propose(c, (VOTERS(c) == 2 -> 1 : 4), 0) }
#elif defined(GROW)
#define CHANGES(c) \
  :: d_step { SETTLED(c) && VOTERS(c) == 2 -> propose_joint(c, 5, 0) } \
  :: d_step { SETTLED(c) && JOINED(c) -> propose(c, 0, 0) }
#elif defined(RESIZE)
#define RESIZED(x, c) \
  :: d_step { RESIZE == 5 && (LEAVERS & BIT(x)) && SETTLED(c) && !(VOTERS(c) & BIT(x)) -> propose(c, BIT(x), 0) } \
  :: d_step { RESIZE == 3 && (LEAVERS & BIT(x)) && x != c && SETTLED(c) && (VOTERS(c) & BIT(x)) -> propose(c, 0, BIT(x)) }
#define CHANGES(c) RESIZED(0, c) RESIZED(1, c) RESIZED(2, c) RESIZED(3, c) RESIZED(4, c)
#elif defined(JOINT)
#ifdef AT_ONCE
#define ENTER(x, c) x != c -> propose(c, BIT(LEARNER), BIT(x))
#else
#define ENTER(x, c) true -> propose_joint(c, BIT(LEARNER), BIT(x))
#endif
#define SWAP(x, c) \
  :: d_step { (LEAVERS & BIT(x)) && SETTLED(c) && known[c] == 0 && ENTER(x, c) } \
  :: d_step { x != c && SETTLED(c) && outgoing[known[c]] == BIT(x) -> propose(c, 0, BIT(x)) }
#define CHANGES(c) SWAP(0, c) SWAP(1, c) SWAP(2, c) \
  :: d_step { LEARNER != c && SETTLED(c) && JOINED(c) -> propose(c, 0, BIT(LEARNER)) }
#else
#define CHANGES(c) REMOVE(1, c) REMOVE(2, c) \
  :: d_step { SETTLED(c) && !(VOTERS(c) & BIT(LEARNER)) -> propose(c, BIT(LEARNER), 0) }
#endif
#define REMOVE(x, c) \
  :: d_step { (LEAVERS & BIT(x)) && x != c && SETTLED(c) && (VOTERS(c) & BIT(x)) && MAY_GO(x, c) -> propose(c, 0, BIT(x)) }

/* What replica c does by itself. */
#define OWN(c) CHANGES(c) \
  :: d_step { (RUNNERS & VOTES(c)) && TAKES_PART(c) && term[c] < T && log[c] >= FLOOR(c) -> run_for_leader(c) } \
  :: d_step { role[c] == CANDIDATE && MAJORITY(held[c], c) -> win(c) } \
  :: d_step { role[c] == LEADER && MAJORITY(held[c], c) -> commit(c) }

inline run_for_leader(c) {
  set = 0;
  for (k : 0 .. N - 1) {
    set = set | (term[k] >= term[c] || k == 0 && forgottenTerm >= term[c] -> BIT(k) : 0)
  }
  if
  :: MAJORITY(set, c) -> term[c]++; voted = voted | BIT(c); role[c] = CANDIDATE; held[c] = BIT(c)
  :: else
  fi
}

inline win(c) {
  assert(leaderLog[term[c]] == 0);
  role[c] = LEADER; held[c] = BIT(c);
  log[c] = log[c] | BIT(FIRST_ENTRY(term[c]));
  leaderLog[term[c]] = log[c];
  check()
}

inline learn_commit(i, l) {
  commitLog[i] = commitLog[i] | l;
  last_change(commitLog[i]);
  known[i] = j
}

inline propose(c, promoted, dropped) {
  last_change(log[c]);
  if
  :: set < C ->
     k = FIRST_ENTRY(term[c]) + set + 1;
     voters[k] = (voters[j] | promoted) & ~(dropped); removed[k] = removed[j] | dropped;
     log[c] = log[c] | BIT(k); held[c] = BIT(c)
  :: else
  fi
}

inline propose_joint(c, in, out) {
  propose(c, in, 0);
  if
  :: set < C -> incoming[k] = in; outgoing[k] = out
  :: else
  fi
}

#ifdef BACK_LEADING
/* Its predecessor has committed the way back. It applies that, and so counts its own first entry with the new voters. */
#define GOING_BACK(c) \
  :: d_step { role[c] == LEADER && JOINED(c) && term[c] == 2 && (committed[1] & log[c] & BIT(2)) && removed[2] == BIT(LEARNER) && \
              MOST(held[c], NEW(known[c])) -> commit(c) }
#else
#define GOING_BACK(c)
#endif

inline commit(c) {
  committed[term[c]] = log[c];
  learn_commit(c, log[c]);
  if
  :: !VOTES(c) -> role[c] = FOLLOWER; held[c] = 0
  :: else
  fi;
  check()
}

inline follow(i, c, whole) {
  role[i] = FOLLOWER; held[i] = 0;
  for (k : 0 .. ENTRIES - 1) {
    j = (log[c] & BIT(k) -> k : j)
  }
  entries = (whole -> log[c] : log[c] & ~BIT(j));
  log[i] = (entries & ~log[i] -> entries : log[i]);
  learn_commit(i, commitLog[c] & entries);
  held[c] = held[c] | whole << i;
  floor = (!asking && log[0] >= floor -> 0 : floor)
}

#ifdef SHRINK
#define PARTIAL_APPENDS false
#else
#define PARTIAL_APPENDS true
#endif
#define LEADS(c, i) (LISTENS(i, c) && LISTENS(c, i) && TAKES_PART(i) && role[c] == LEADER && term[i] == term[c])

/* What replica i does on a message from c. */
#define HEAR(i, c) \
  :: d_step { LISTENS(i, c) && TAKES_PART(i) && term[i] < term[c] -> raise(i, term[c]) } \
  :: d_step { LISTENS(i, c) && TAKES_PART(i) && role[c] == CANDIDATE && term[i] == term[c] && !(voted & BIT(i)) && \
              (VOTERS(c) & BIT(i)) && log[c] >= log[i] && log[c] >= FLOOR(i) -> \
              voted = voted | BIT(i); held[c] = held[c] | BIT(i) } \
  :: d_step { LEADS(c, i) -> follow(i, c, 1) } \
  :: d_step { LEADS(c, i) && PARTIAL_APPENDS -> follow(i, c, 0) }

#define ANSWER(i) :: d_step { asking && !(answered & BIT(i)) -> answer(i) }

#ifdef BARE_MEMBERS
#define LEARNERS_FLOOR 0
#else
#define LEARNERS_FLOOR commitLog[i]
#endif

inline note_changes(i) {
  for (k : 1 .. ENTRIES - 1) {
    changes = changes | (voters[k] -> log[i] & BIT(k) : 0)
  }
  skip
}

inline answer(i) {
  raise(i, fence);
  answered = answered | BIT(i); heardTerm = MAX(heardTerm, term[i]);
  floor = ((LEARNERS & BIT(i)) && !VOTES(i) -> MAX(floor, LEARNERS_FLOOR) : MAX(floor, log[i]));
#ifndef OLD_MEMBERS
  newest = MAX(newest, known[i]);
#endif
  note_changes(i)
}

inline start_round(t) {
  fence = t; answered = 0; heardTerm = term[0]; floor = log[0]; newest = known[0]; changes = 0;
  note_changes(0)
}

#if defined(OLD_MEMBERS) || defined(NO_PENDING)
#define FOLLOWS_NEWEST(m) false
#else
#define FOLLOWS_NEWEST(m) ((m) > newest && (changes & BIT(m)) && \
  ((m) / (C + 1) == newest / (C + 1) || HOLDS(leaderLog[(m) / (C + 1) + 1], newest)))
#endif

#if defined(TWO_SILENT)
#define ENOUGH(m) (COUNT(voters[m]) - 3)
#elif defined(HALF)
#define ENOUGH(m) ((COUNT(voters[m]) + 1) / 2)
#else
#define ENOUGH(m) (COUNT(voters[m]) / 2 + 1)
#endif

/* After a promotion, from which alone four voters can have come, a majority of the voters before it will do. */
#ifdef NEW_ONLY
#define ENOUGH_BEFORE(m) MOST(answered, NEW(m))
#else
#define ENOUGH_BEFORE(m) (incoming[m] -> MOST(answered, OLD(m)) : N == 4 && voters[m] == 15 && COUNT(answered & ~BIT(LEARNER)) >= 2)
#endif

inline decide() {
  enough = true;
#ifdef NO_FENCE
  needsFence = false;
#else
  needsFence = newest != known[0];
#endif
  for (k : 0 .. ENTRIES - 1) {
    if
    :: (k == newest || FOLLOWS_NEWEST(k)) && (voters[k] & ~answered & ~BIT(0)) != 0 ->
       enough = enough && (COUNT(voters[k] & answered) >= ENOUGH(k) || ENOUGH_BEFORE(k));
       needsFence = needsFence || (voters[k] & BIT(0))
    :: else
    fi
  }
  if
  :: !enough
  :: enough && needsFence && fence == 0 -> start_round(heardTerm + 1)
  :: else ->
#ifdef REACH
     assert(newest == known[0]);
#endif
     raise(0, heardTerm); voted = voted | BIT(0);
     asking = 0; answered = 0; heardTerm = 0; fence = 0; newest = 0; changes = 0;
     floor = (log[0] >= floor -> 0 : floor);
     check()
  fi
}

#if N == 4
#define FURTHER(WHAT)
#define HEAR_FURTHER(i)
#elif N == 5
#define FURTHER(WHAT) WHAT(4)
#define HEAR_FURTHER(i) HEAR(i, 4)
#else
#define FURTHER(WHAT) WHAT(4) WHAT(5)
#define HEAR_FURTHER(i) HEAR(i, 4) HEAR(i, 5)
#endif
#define REPLICA(i) OWN(i) GOING_BACK(i) HEAR(i, 0) HEAR(i, 1) HEAR(i, 2) HEAR(i, 3) HEAR_FURTHER(i)

active proctype group() {
  voters[0] = ALL & ~LEARNERS;
  do
  REPLICA(0) REPLICA(1) REPLICA(2) REPLICA(3) FURTHER(REPLICA) ANSWER(1) ANSWER(2) ANSWER(3) FURTHER(ANSWER)
#ifdef OUTLIVES
  :: d_step { check_outlives() }
#else
#ifndef EMPTY
  :: d_step { !restored -> backupTerm = term[0]; backupVoted = voted & 1; backupLog = log[0]; backupCommitLog = commitLog[0] }
#endif
  :: d_step { !restored ->
       restored = 1; asking = 1; forgottenTerm = term[0];
       term[0] = backupTerm; voted = voted & ~1 | backupVoted; log[0] = backupLog; commitLog[0] = 0;
       learn_commit(0, backupCommitLog);
       role[0] = FOLLOWER; held[0] = 0; backupTerm = 0; backupVoted = 0; backupLog = 0; backupCommitLog = 0;
       start_round(0)
     }
  :: d_step { asking -> decide() }
#endif
  od
}
