/*
 * Vouching: one Raft group in which replica 0's disk goes back in time.
 * internal/consensus/vouch.go is the code.
 *
 * Each leader appends one entry, so a log is a set of terms, kept as bits, and the
 * larger highest bit is the more up to date. A vote or an acknowledgement is handed to
 * its holder at once, but the holder acts on its majority at any later time, which
 * covers delay. A message that is lost is a step that is not taken. Answers to
 * replica 0 come one at a time, with anything else happening in between.
 *
 * Checked: no term has two leaders, and every leader has every entry that is
 * committed in an earlier term, whenever that happens.
 *
 * Sizes:  N replicas (3), of which the first RUNNERS (all) run for leader, in terms up to T (3).
 *         EMPTY restores only the empty disk, and not a backup from any moment.
 * Broken: NO_VOUCH     the replica rejoins at once
 *         FEW_ANSWERS  it needs one answer fewer
 *         NO_TERM      it keeps its old term
 *         FREE_VOTE    it may vote in the term that it was told
 *         NO_FLOOR     it backs candidates by its own log alone
 *         NO_FENCE     (N=5) one round of answers is enough, though a voter is silent
 *         LOOSE_TERMS  (N=5) a replica may run without a majority having reached the term before
 * REACH asserts that the restored replica never helps to commit again, and must fail.
 */
#ifndef N
#define N 3
#endif
#ifndef T
#define T 3
#endif
#ifndef RUNNERS
#define RUNNERS N
#endif
#ifdef FEW_ANSWERS
#define ENOUGH ((N + 1) / 2 - 1)
#define ALL (N - 2)
#else
#define ENOUGH ((N + 1) / 2)
#define ALL (N - 1)
#endif

#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s) (COUNT(s) > N / 2)
#define LAST(l) ((l) >= 16 -> 4 : ((l) >= 8 -> 3 : ((l) >= 4 -> 2 : ((l) >= 2 -> 1 : 0))))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TAKES_PART(i) ((i) != 0 || !doubting)
#define FLOOR(i) ((i) == 0 -> floor : 0)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[N], log[N], role[N];
bit voted[N];
byte held[N];          /* the votes of a candidate, or the acknowledgements of a leader */

byte backupTerm, backupLog;
bit backupVoted, restored, doubting;
byte forgottenTerm;    /* replica 0's term before the restore: its old pre-votes may still arrive */
byte answered, heardTerm, fence, floor;

byte leaderLog[T + 1], committed[T + 1]; /* by term, for the assertions */

hidden byte k, set;

inline raise(i, t) {
  if
  :: term[i] < t -> term[i] = t; voted[i] = 0; role[i] = FOLLOWER; held[i] = 0
  :: else
  fi
}

inline checkLeaders() {
  set = 0;
  for (k : 1 .. T) {
    assert(leaderLog[k] == 0 || (set & ~leaderLog[k]) == 0);
    set = set | committed[k]
  }
  skip
}

/* What replica c does by itself. */
#define OWN(c) \
  :: d_step { c < RUNNERS && TAKES_PART(c) && term[c] < T && LAST(log[c]) >= FLOOR(c) -> run_for_leader(c) } \
  :: d_step { role[c] == CANDIDATE && MAJORITY(held[c]) -> win(c) } \
  :: d_step { role[c] == LEADER && MAJORITY(held[c]) -> commit(c) }

inline run_for_leader(c) {
  set = 0;
  for (k : 0 .. N - 1) {
    set = set | (term[k] >= term[c] || k == 0 && forgottenTerm >= term[c] -> BIT(k) : 0)
  }
#ifdef LOOSE_TERMS
  set = 31;
#endif
  if
  :: MAJORITY(set) -> term[c]++; voted[c] = 1; role[c] = CANDIDATE; held[c] = BIT(c)
  :: else
  fi
}

inline win(c) {
  assert(leaderLog[term[c]] == 0);
  role[c] = LEADER; held[c] = BIT(c);
  log[c] = log[c] | BIT(term[c]);
  leaderLog[term[c]] = log[c];
  checkLeaders()
}

inline commit(c) {
  committed[term[c]] = log[c];
  checkLeaders();
#ifdef REACH
  assert(!(restored && (held[c] & 1) && term[c] > forgottenTerm && forgottenTerm > 0))
#endif
}

/* What replica i does on a message from c. */
#define HEAR(i, c) \
  :: d_step { i != c && TAKES_PART(i) && term[i] < term[c] -> raise(i, term[c]) } \
  :: d_step { i != c && TAKES_PART(i) && role[c] == CANDIDATE && term[i] == term[c] && !voted[i] && \
              LAST(log[c]) >= LAST(log[i]) && LAST(log[c]) >= FLOOR(i) -> \
              voted[i] = 1; held[c] = held[c] | BIT(i) } \
  :: d_step { i != c && TAKES_PART(i) && role[c] == LEADER && term[i] == term[c] -> \
              role[i] = FOLLOWER; held[i] = 0; log[i] = log[c]; held[c] = held[c] | BIT(i) }

#define ANSWER(i) \
  :: d_step { doubting && !(answered & BIT(i)) -> raise(i, fence); answered = answered | BIT(i); \
              heardTerm = MAX(heardTerm, term[i]); floor = MAX(floor, LAST(log[i])) }

#define REPLICA(i) OWN(i) HEAR(i, 0) HEAR(i, 1) HEAR(i, 2)

active proctype group() {
  do
  REPLICA(0) REPLICA(1) REPLICA(2) ANSWER(1) ANSWER(2)
#if N > 3
  REPLICA(3) ANSWER(3) HEAR(0, 3) HEAR(1, 3) HEAR(2, 3)
#endif
#if N > 4
  REPLICA(4) ANSWER(4) HEAR(0, 4) HEAR(1, 4) HEAR(2, 4) HEAR(3, 4) HEAR(4, 3)
#endif
#ifndef EMPTY
  :: d_step { !restored -> backupTerm = term[0]; backupVoted = voted[0]; backupLog = log[0] }
#endif
  :: d_step { !restored ->
       restored = 1; forgottenTerm = term[0];
       term[0] = backupTerm; voted[0] = backupVoted; log[0] = backupLog; role[0] = FOLLOWER; held[0] = 0;
       heardTerm = term[0]; backupTerm = 0; backupVoted = 0; backupLog = 0;
#ifndef NO_VOUCH
       doubting = 1
#endif
     }
#ifdef NO_FENCE
#define VOUCHED (COUNT(answered) >= ENOUGH)
#else
#define VOUCHED (COUNT(answered) >= (fence > 0 -> ENOUGH : ALL))
  :: d_step { doubting && fence == 0 && COUNT(answered) >= ENOUGH && !VOUCHED ->
       fence = heardTerm + 1; answered = 0; floor = 0
     }
#endif
  :: d_step { doubting && VOUCHED ->
#ifndef NO_TERM
       raise(0, heardTerm);
#endif
#ifndef FREE_VOTE
       voted[0] = 1;
#endif
#ifdef NO_FLOOR
       floor = 0;
#endif
       doubting = 0; answered = 0; heardTerm = 0; fence = 0
     }
  od
}
