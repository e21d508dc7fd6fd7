/*
 * Twins: one Raft group in which member 0 is played by two processes, because its data
 * folder was copied. internal/core/consensus/starts.go is the code.
 *
 * Processes 0 to N-1 are the members, and process N is the copy. The copy is taken at any
 * moment, and is started at any later one. A process that takes no steps is dead, frozen or
 * cut off, so this covers copies of running and of killed nodes, an original that comes back
 * with its mirror, and partitions that show each twin to different peers. Either twin may
 * start again, which gives chains of takeovers. Logs, votes and fences are as in vouch.pml.
 *
 * A twin's start is one above the highest that its folder knows, and the two never choose the
 * same. known[i] is the latest start of member 0 that process i remembers.
 *
 * Checked: no term has two leaders, and every leader has every entry that is committed in an
 * earlier term, whenever that happens.
 *
 * Sizes:  N members (3), terms up to T (2), and STARTS (2) starts of the twins in all.
 *         The processes in the bit set RUNNERS (all) run for leader. EMPTY copies only the first state.
 * Broken: NO_STARTS     peers listen to every start, so an old copy with its mirror is trusted
 *         FORGET        a peer that restarts forgets the starts
 *         COPIED_MIRROR the copy keeps the original's start, and needs no vouching
 *         SAME_START    both twins may choose the same start
 *         SILENT_VOTES  (N=5) votes bring no starts
 *         KEEP_VOTES    (N=5) a candidate that learns of a start keeps the earlier one's vote
 * REACH asserts that the original never leads after it has taken over again, and must fail.
 */
#ifndef N
#define N 3
#endif
#ifndef T
#define T 2
#endif
#ifndef STARTS
#define STARTS 2
#endif
#ifndef RUNNERS
#define RUNNERS 63
#endif

#define COPY N
#define TWIN(p) ((p) == 0 || (p) == COPY)
#define MEMBER(p) ((p) == COPY -> 0 : (p))
#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s) (COUNT(s) > N / 2)
#define LAST(l) ((l) >= 16 -> 4 : ((l) >= 8 -> 3 : ((l) >= 4 -> 2 : ((l) >= 2 -> 1 : 0))))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TAKES_PART(p) (!((asking | unstarted) & BIT(p)))

/* Process i accepts a message from process p. */
#ifdef NO_STARTS
#define LISTENS(i, p) (MEMBER(i) != MEMBER(p))
#else
#define LISTENS(i, p) (MEMBER(i) != MEMBER(p) && (!TWIN(p) || known[p] >= known[i]))
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[N + 1], log[N + 1], role[N + 1], floor[N + 1];
byte held[N + 1];  /* the members whose votes or acknowledgements it has */
byte known[N + 1]; /* of a twin, its own start */
byte voted, asking, unstarted = BIT(COPY); /* sets of processes */
byte answered[N + 1], heardTerm[N + 1], fence[N + 1];
byte starts;

byte leaderLog[T + 1], committed[T + 1]; /* by term, for the assertions */

hidden byte k, set, told;

inline raise(i, t) {
  if
  :: term[i] < t -> term[i] = t; voted = voted & ~BIT(i); role[i] = FOLLOWER; held[i] = 0
  :: else
  fi
}

inline check() {
  set = 0;
  for (k : 1 .. T) {
    assert(leaderLog[k] == 0 || (set & ~leaderLog[k]) == 0);
    set = set | committed[k]
  }
  set = 0
}

/* Process i is told of a start. */
inline learn(i) {
  if
  :: !TWIN(i) && known[i] < told ->
     known[i] = told;
#ifndef KEEP_VOTES
     held[i] = (role[i] == CANDIDATE -> 0 : held[i]);
     role[i] = (role[i] == CANDIDATE -> FOLLOWER : role[i])
#endif
  :: else
  fi
}

/* Every message names its sender's start. */
inline hear(i, p) { told = (TWIN(p) -> known[p] : 0); learn(i) }

/* What process c does by itself. */
#define OWN(c) \
  :: d_step { (RUNNERS & BIT(c)) && TAKES_PART(c) && term[c] < T && floor[c] == 0 -> run_for_leader(c) } \
  :: d_step { role[c] == CANDIDATE && MAJORITY(held[c]) -> win(c) } \
  :: d_step { role[c] == LEADER && MAJORITY(held[c]) -> committed[term[c]] = log[c]; check() }

inline run_for_leader(c) {
  set = 0;
  for (k : 0 .. N) {
    set = set | (term[k] >= term[c] && !(unstarted & BIT(k)) -> BIT(MEMBER(k)) : 0)
  }
  if
  :: MAJORITY(set) -> term[c]++; voted = voted | BIT(c); role[c] = CANDIDATE; held[c] = BIT(MEMBER(c))
  :: else
  fi
}

inline win(c) {
#ifdef REACH
  assert(c != 0 || known[COPY] == 0 || known[0] < known[COPY]);
#endif
  assert(leaderLog[term[c]] == 0);
  role[c] = LEADER; held[c] = BIT(MEMBER(c));
  log[c] = log[c] | BIT(term[c]);
  leaderLog[term[c]] = log[c];
  check()
}

/* Process i's reply reaches c, which counts it unless it is from an earlier start. */
inline tally(c, i, wanted) {
  if
  :: LISTENS(c, i) -> hear(c, i); held[c] = (role[c] == wanted -> held[c] | BIT(MEMBER(i)) : held[c])
  :: else
  fi
}

inline vote(i, c) {
  voted = voted | BIT(i);
#ifndef SILENT_VOTES
  told = (TWIN(i) -> 0 : known[i]); learn(c);
#endif
  tally(c, i, CANDIDATE)
}

inline acknowledge(i, c) {
  role[i] = FOLLOWER; held[i] = 0; log[i] = log[c];
  floor[i] = (LAST(log[i]) >= floor[i] -> 0 : floor[i]);
  tally(c, i, LEADER)
}

/* What process i does on a message from c. */
#define HEAR(i, c) \
  :: d_step { LISTENS(i, c) && TAKES_PART(i) && TAKES_PART(c) && term[i] < term[c] -> hear(i, c); raise(i, term[c]) } \
  :: d_step { LISTENS(i, c) && TAKES_PART(i) && role[c] == CANDIDATE && term[i] == term[c] && !(voted & BIT(i)) && \
              LAST(log[c]) >= LAST(log[i]) && LAST(log[c]) >= floor[i] -> hear(i, c); vote(i, c) } \
  :: d_step { LISTENS(i, c) && TAKES_PART(i) && role[c] == LEADER && term[i] == term[c] -> hear(i, c); acknowledge(i, c) }

/* Process i answers the twin b. */
#define ANSWER(b, i) \
  :: d_step { LISTENS(i, b) && (asking & BIT(b)) && !(answered[b] & BIT(i)) -> \
              hear(i, b); raise(i, fence[b]); answered[b] = answered[b] | BIT(i); \
              heardTerm[b] = MAX(heardTerm[b], term[i]); floor[b] = MAX(floor[b], LAST(log[i])) }

#define ALL_ANSWERED(b) (COUNT(answered[b]) == N - 1)
#define VOUCH(b) \
  :: d_step { starts < STARTS && (b == COPY || !(unstarted & BIT(COPY))) -> start_anew(b) } \
  :: d_step { MAJORITY(answered[b]) && !ALL_ANSWERED(b) && fence[b] == 0 -> start_fence(b) } \
  :: d_step { ALL_ANSWERED(b) || MAJORITY(answered[b]) && fence[b] > 0 -> rejoin(b) }

/* The copy's starts are odd, and the original's even. */
inline start_anew(b) {
  starts++;
#ifdef SAME_START
  known[b]++;
#else
  known[b] = known[b] + (known[b] % 2 == (b == COPY) -> 2 : 1);
#endif
  unstarted = unstarted & ~BIT(b); asking = asking | BIT(b);
  role[b] = FOLLOWER; held[b] = 0; floor[b] = 0; answered[b] = 0; heardTerm[b] = 0; fence[b] = 0
}

inline start_fence(b) {
  fence[b] = MAX(heardTerm[b], term[b]) + 1;
  fence[b] = (fence[b] > T -> T + 1 : fence[b]); /* all terms past T are alike */
  answered[b] = 0; heardTerm[b] = 0; floor[b] = 0
}

inline rejoin(b) {
  raise(b, heardTerm[b]);
  voted = voted | BIT(b); asking = asking & ~BIT(b); answered[b] = 0; heardTerm[b] = 0; fence[b] = 0;
  floor[b] = (LAST(log[b]) >= floor[b] -> 0 : floor[b])
}

#define PROCESS(i) OWN(i) ANSWER(0, i) ANSWER(COPY, i) HEAR(i, 0) HEAR(i, 1) HEAR(i, 2) HEAR(i, COPY)

active proctype group() {
  do
  PROCESS(0) PROCESS(1) PROCESS(2) PROCESS(COPY) VOUCH(0) VOUCH(COPY)
#if N == 5
  PROCESS(3) PROCESS(4) /* These two only follow. */
#endif
#ifndef EMPTY
  :: d_step { unstarted -> term[COPY] = term[0]; log[COPY] = log[0]; voted = voted & ~BIT(COPY) | (voted & 1) << COPY }
#endif
#ifdef COPIED_MIRROR
  :: unstarted -> unstarted = 0
#endif
#ifdef FORGET
  :: known[1] = 0
#endif
  od
}
