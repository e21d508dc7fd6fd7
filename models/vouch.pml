/*
 * Vouching: one Raft group in which the disks of the first BAD replicas go back in time,
 * each once and at any moment. internal/core/consensus/vouch.go is the code.
 *
 * Each leader appends one entry, so a log is a set of terms, kept as bits, and the
 * larger highest bit is the more up to date. A vote or an acknowledgement is handed to
 * its holder at once, but the holder acts on its majority at any later time, which
 * covers delay. Votes that a candidate forgets reach it again if it runs for the same term.
 * A message that is lost is a step that is not taken. Answers come one at a time, with
 * anything else happening in between. A replica may fence although it need not, as it
 * does when a sound disk has been rebooted.
 *
 * Checked: no term has two leaders, every leader has every entry that is committed in an
 * earlier term, whenever that happens, and no majority would back a log that lacks one.
 *
 * Sizes:  N replicas (3), with BAD (1) bad disks. Those in the bit set RUNNERS (all) run for
 *         leader, in terms up to T (3).
 *         EMPTY restores only the empty disk, and not a backup from any moment.
 * Broken: NO_VOUCH     the replica rejoins at once
 *         FEW_ANSWERS  it needs one answer fewer
 *         NO_TERM      it keeps its old term
 *         FREE_VOTE    it may vote in the term that it was told
 *         NO_FLOOR     it backs candidates by its own log alone
 *         NO_FENCE     (N=5) one round of answers is enough, though a voter is silent
 *         LOOSE_TERMS  (N=5) a replica may run without a majority having reached the term before
 *         ANY_ANSWERS  (BAD=2) answers in doubt make up for a silent voter
 *         ONE_ROUND    (BAD=2) no fence if all have answered, though one is in doubt
 *         EARLY_TRUST  (BAD=2) a replica answers as sound before it has reached its floor
 * REACH asserts that a restored replica never gets past its floor, and must fail.
 */
#ifndef N
#define N 3
#endif
#ifndef BAD
#define BAD 1
#endif
#ifndef T
#define T 3
#endif
#ifndef RUNNERS
#define RUNNERS 31
#endif
#ifdef FEW_ANSWERS
#define ENOUGH (N / 2)
#else
#define ENOUGH (N / 2 + 1)
#endif

#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s) (COUNT(s) > N / 2)
#define LAST(l) ((l) >= 16 -> 4 : ((l) >= 8 -> 3 : ((l) >= 4 -> 2 : ((l) >= 2 -> 1 : 0))))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TAKES_PART(i) (!(asking & BIT(i)))

#if defined(ANY_ANSWERS)
#define SOUND(i) true
#elif defined(EARLY_TRUST)
#define SOUND(i) TAKES_PART(i)
#else
#define SOUND(i) (TAKES_PART(i) && floor[i] == 0)
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[N], log[N], role[N];
byte held[N];            /* the votes of a candidate, or the acknowledgements of a leader */
byte floor[N];           /* zero once it is reached */
byte voted, restored, asking; /* sets of replicas */

byte backupTerm[BAD], backupLog[BAD], backupVoted;
byte forgottenTerm[N], forgottenVotes[N]; /* of a candidate, until it has passed that term */
byte preVotes[N];        /* the restored replicas whose old grants for the next term may still arrive */
byte answered[BAD], sound[BAD], heardTerm[BAD], fence[BAD];

byte leaderLog[T + 1], committed[T + 1]; /* by term, for the assertions */

hidden byte k, j, set;

inline enter_term(i) {
  preVotes[i] = 0;
  forgottenTerm[i] = (term[i] < forgottenTerm[i] -> forgottenTerm[i] : 0);
  forgottenVotes[i] = (forgottenTerm[i] -> forgottenVotes[i] : 0)
}

inline raise(i, t) {
  if
  :: term[i] < t -> term[i] = t; voted = voted & ~BIT(i); role[i] = FOLLOWER; held[i] = 0; enter_term(i)
  :: else
  fi
}

inline check() {
  set = 0;
  for (k : 1 .. T) {
    assert(leaderLog[k] == 0 || (set & ~leaderLog[k]) == 0);
    set = set | committed[k]
  }
  k = LAST(set);
  set = 0;
  for (j : 0 .. N - 1) {
    set = set | (TAKES_PART(j) && LAST(log[j]) < k && floor[j] < k -> BIT(j) : 0)
  }
  assert(!MAJORITY(set))
}

inline clear_at_floor(i) {
#ifdef REACH
  assert(floor[i] == 0 || LAST(log[i]) <= floor[i]);
#endif
  floor[i] = (LAST(log[i]) >= floor[i] -> 0 : floor[i])
}

/* What replica c does by itself. */
#define OWN(c) \
  :: d_step { (RUNNERS & BIT(c)) && TAKES_PART(c) && term[c] < T && floor[c] == 0 -> run_for_leader(c) } \
  :: d_step { role[c] == CANDIDATE && MAJORITY(held[c]) -> win(c) } \
  :: d_step { role[c] == LEADER && MAJORITY(held[c]) -> commit(c) }

inline run_for_leader(c) {
  set = preVotes[c];
  for (k : 0 .. N - 1) {
    set = set | (term[k] >= term[c] -> BIT(k) : 0)
  }
#ifdef LOOSE_TERMS
  set = 31;
#endif
  if
  :: MAJORITY(set) ->
     term[c]++; voted = voted | BIT(c); role[c] = CANDIDATE;
     held[c] = BIT(c) | (term[c] == forgottenTerm[c] -> forgottenVotes[c] : 0);
     enter_term(c)
  :: else
  fi
}

inline win(c) {
  assert(leaderLog[term[c]] == 0);
  role[c] = LEADER; held[c] = BIT(c);
  log[c] = log[c] | BIT(term[c]);
  leaderLog[term[c]] = log[c];
  check()
}

inline commit(c) {
  committed[term[c]] = log[c];
  check()
}

/* What replica i does on a message from c. */
#define HEAR(i, c) \
  :: d_step { i != c && TAKES_PART(i) && term[i] < term[c] -> raise(i, term[c]) } \
  :: d_step { i != c && TAKES_PART(i) && role[c] == CANDIDATE && term[i] == term[c] && !(voted & BIT(i)) && \
              LAST(log[c]) >= LAST(log[i]) && LAST(log[c]) >= floor[i] -> \
              voted = voted | BIT(i); held[c] = held[c] | BIT(i) } \
  :: d_step { i != c && TAKES_PART(i) && role[c] == LEADER && term[i] == term[c] -> \
              role[i] = FOLLOWER; held[i] = 0; log[i] = log[c]; held[c] = held[c] | BIT(i); clear_at_floor(i) }

/* Replica i answers b. */
#define ANSWER(b, i) \
  :: d_step { b != i && !TAKES_PART(b) && !(answered[b] & BIT(i)) -> \
              raise(i, fence[b]); answered[b] = answered[b] | BIT(i); sound[b] = sound[b] + SOUND(i); \
              heardTerm[b] = MAX(heardTerm[b], term[i]); floor[b] = MAX(floor[b], LAST(log[i])) }

#define ANSWERED(b) (sound[b] >= ENOUGH || COUNT(answered[b]) == N - 1)
#if defined(NO_FENCE) || defined(FEW_ANSWERS)
#define NEEDS_FENCE(b) false
#elif defined(ONE_ROUND)
#define NEEDS_FENCE(b) (COUNT(answered[b]) < N - 1)
#else
#define NEEDS_FENCE(b) (sound[b] < N - 1)
#endif

#ifdef EMPTY
#define BACK_UP(b)
#else
#define BACK_UP(b) \
  :: d_step { !(restored & BIT(b)) -> \
              backupTerm[b] = term[b]; backupLog[b] = log[b]; backupVoted = backupVoted & ~BIT(b) | voted & BIT(b) }
#endif

#define DISK(b) BACK_UP(b) \
  :: d_step { !(restored & BIT(b)) -> restore(b) } \
  :: d_step { !TAKES_PART(b) && ANSWERED(b) && fence[b] == 0 -> start_fence(b) } \
  :: d_step { !TAKES_PART(b) && ANSWERED(b) && (fence[b] > 0 || !NEEDS_FENCE(b)) -> rejoin(b) }

inline restore(b) {
  restored = restored | BIT(b);
  for (k : 0 .. N - 1) {
    preVotes[k] = preVotes[k] | ((RUNNERS & BIT(k)) && 0 < term[k] && term[k] < T && term[k] <= term[b] -> BIT(b) : 0)
  }
  preVotes[b] = 0;
  forgottenVotes[b] = (role[b] == CANDIDATE -> held[b] & ~BIT(b) : 0);
  forgottenTerm[b] = (forgottenVotes[b] -> term[b] : 0);
  term[b] = backupTerm[b]; log[b] = backupLog[b]; role[b] = FOLLOWER; held[b] = 0;
  voted = voted & ~BIT(b) | backupVoted & BIT(b);
  backupTerm[b] = 0; backupLog[b] = 0; backupVoted = backupVoted & ~BIT(b);
#ifndef NO_VOUCH
  asking = asking | BIT(b)
#endif
}

inline start_fence(b) {
  fence[b] = MAX(heardTerm[b], term[b]) + 1;
  fence[b] = (fence[b] > T -> T + 1 : fence[b]); /* all terms past T are alike */
  answered[b] = 0; sound[b] = 0; heardTerm[b] = 0; floor[b] = 0
}

inline rejoin(b) {
#ifndef NO_TERM
  raise(b, heardTerm[b]);
#endif
#ifndef FREE_VOTE
  voted = voted | BIT(b);
#endif
#ifdef NO_FLOOR
  floor[b] = 0;
#endif
  asking = asking & ~BIT(b); answered[b] = 0; sound[b] = 0; heardTerm[b] = 0; fence[b] = 0;
  clear_at_floor(b);
  check()
}

#if BAD > 1
#define ANSWERS(i) ANSWER(0, i) ANSWER(1, i)
#else
#define ANSWERS(i) ANSWER(0, i)
#endif
#define REPLICA(i) OWN(i) ANSWERS(i) HEAR(i, 0) HEAR(i, 1) HEAR(i, 2)

active proctype group() {
  do
  REPLICA(0) REPLICA(1) REPLICA(2) DISK(0)
#if BAD > 1
  DISK(1)
#endif
#if N > 3
  REPLICA(3) HEAR(0, 3) HEAR(1, 3) HEAR(2, 3)
#endif
#if N > 4
  REPLICA(4) HEAR(0, 4) HEAR(1, 4) HEAR(2, 4) HEAR(3, 4) HEAR(4, 3)
#endif
  od
}
