/* A wide bag whose span grows and narrows while a probe, a scan or a blocked take runs.
 * journal/wide/wide-bags.md has the design.
 *
 * Shard 0 is the bag's home. A shard is a linearizable log whose leader's memory can vanish at any time.
 * The home's orders to open or drain a part, and the answers that it has closed, may be lost, repeated and reordered.
 * The gateway begins with any span that the bag has ever had.
 *
 * Always checked: a shard that holds a tuple or a claim is in the span.
 * Readers (the default is the probe):
 *   probe    "none" only if no shard held a match at some instant during the call
 *   SCAN     it visits once each shard on which a tuple stayed for the whole call
 *   WAITER   a blocked take with nothing left to do has a call on every shard with a match, even if the home is down
 * RECOVER also lets one shard go back in time before the call.
 *
 * Broken variants (define one):
 *   NO_EPOCH        the epoch in the home's answer to round two is not compared
 *   TRUST_CACHE     no answer's is
 *   SAME_SHARDS     the probe goes on if a shard has joined and left again
 *   OPEN_FIRST      a part opens before the home has listed it
 *   STORE_CLOSED    a shard without a part stores what a stale gateway sends
 *   CLOSE_CLAIMED   a part closes with a claimed, delayed or parked tuple
 *   UNDO_CLOSED     an undo stores its tuples although their part has closed
 *   STALE_ORDER     a shard obeys a late copy of an order
 *   STALE_CLOSED    the home unlists a shard on the answer to an earlier order
 *   INDEX_CURSOR    (SCAN) a cursor is a place in the span, and not a shard
 *   NO_WAKE         (WAITER) a change of span does not answer the call that waits at the home
 *   CACHE_IF_DOWN   (WAITER) the gateway keeps to its span while the home is down
 *   NO_RESPAN       (RECOVER) the home goes on with the span that it has
 *   OWN_LOSS_ONLY   (RECOVER) it lists all shards only if it went back itself
 *   REUSE_EPOCH     (RECOVER) it counts on from the epoch that it went back to
 * ANSWERS drops the first check, so that a broken variant must show a wrong answer.
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NS 3
#ifndef ORDERS
#define ORDERS 3  /* in all */
#endif
#ifndef OUTS
#define OUTS 2
#endif
#define BIT(s)      (1 << (s))
#define HAS(set, s) ((set) >> (s) & 1)
#define ALL         (BIT(NS) - 1)
#define ABSENT   0
#define OPEN     1
#define DRAINING 2

/* In the home's log. */
byte epoch, span = 1;
byte grew_at;                     /* only the probe looks at this */
byte wanted[NS], ordered_at[NS];  /* the last order to each shard, and its epoch */

/* In each shard's log. */
byte part[NS], obeyed[NS];
byte waiting[NS], claimed[NS], undoable[NS];

/* In the network: one bit for each epoch. */
short opens[NS], drains[NS], closings[NS];

/* In the leaders' memory. */
byte clean;                       /* shards whose watch has seen no match */
bool parked;                      /* the gateway's Span call waits at the home */

/* In the gateway. */
byte asked = 1, known_epoch, dry, confirmed;
bool calling, ended;

/* For the checks, and to bound the search. */
byte total, outs, ordered, stayed;
bool was_empty, narrowed, home_down, recovered;

inline store(at) { waiting[at]++; total++; clean = clean & ~BIT(at) }

inline remove(at) {
  waiting[at]--; total--;
  was_empty = was_empty || calling && total == 0;
  stayed = (waiting[at] == 0 -> stayed & ~BIT(at) : stayed)
}

inline next_epoch() {
  epoch++; assert(epoch <= 8);    /* That is as far as OBEY goes. */
#ifndef NO_WAKE
  parked = false
#endif
}

#if defined(SCAN) || defined(WAITER)
#define NOTE_GROWTH skip
#else
#define NOTE_GROWTH grew_at = epoch
#endif

inline order(to, state) {
  if :: !HAS(span, to) -> NOTE_GROWTH :: else fi;
  wanted[to] = state; ordered_at[to] = epoch; span = span | BIT(to);
  if
  :: state == OPEN -> opens[to] = opens[to] | BIT(epoch)
  :: else -> drains[to] = drains[to] | BIT(epoch)
  fi
}

#ifdef STORE_CLOSED
#define ACCEPTS true
#else
#define ACCEPTS (s == 0 || part[s] == OPEN)
#endif
#ifdef CLOSE_CLAIMED
#define MAY_CLOSE (waiting[s] == 0)
#else
#define MAY_CLOSE (waiting[s] + claimed[s] == 0)
#endif
#ifdef UNDO_CLOSED
#define MAY_UNDO true
#else
#define MAY_UNDO (part[s] != ABSENT)
#endif
#ifdef STALE_ORDER
#define IS_NEWS(e) true
#else
#define IS_NEWS(e) (obeyed[s] < (e))
#endif
#ifdef STALE_CLOSED
#define HAS_CLOSED closings[s]
#else
#define HAS_CLOSED HAS(closings[s], ordered_at[s])
#endif
#define OBEY(e) d_step { HAS(opens[s] | drains[s], e) && IS_NEWS(e) -> \
                         part[s] = (HAS(opens[s], e) -> OPEN : DRAINING); obeyed[s] = e }

active [NS] proctype shard() {
  byte s = _pid, next;
  do
  :: d_step { outs < OUTS && ACCEPTS -> outs++; store(s) }
  :: d_step { waiting[s] > 0 -> remove(s); claimed[s]++ }
  :: d_step { claimed[s] > 0 -> claimed[s]-- }
  :: d_step { claimed[s] > 0 -> claimed[s]--; store(s) }
  :: d_step { s > 0 && waiting[s] > 0 -> remove(s); undoable[s]++ }
  :: d_step { undoable[s] > 0 -> undoable[s]-- }                       /* the record is forgotten */
  :: d_step { undoable[s] > 0 && MAY_UNDO -> undoable[s]--; store(s) }
  :: d_step { clean = clean & ~BIT(s); parked = parked && s > 0 }      /* a new leader */

  /* The home's entries about s. */
  :: d_step { s > 0 && !home_down && ordered < ORDERS ->
       ordered++; next_epoch(); next = (wanted[s] == OPEN -> DRAINING : OPEN); order(s, next); next = 0 }
  :: d_step { wanted[s] != OPEN && undoable[s] > 0 && !home_down && ordered < ORDERS ->     /* An undo needs a part. */
       ordered++; next_epoch(); order(s, DRAINING) }
  :: d_step { !home_down && wanted[s] != ABSENT && HAS_CLOSED ->
       next_epoch(); span = span & ~BIT(s); wanted[s] = ABSENT; ordered_at[s] = 0; narrowed = true }

  /* The part's own entries. */
  :: OBEY(1) :: OBEY(2) :: OBEY(3) :: OBEY(4) :: OBEY(5) :: OBEY(6) :: OBEY(7) :: OBEY(8)
  :: d_step { part[s] == DRAINING && MAY_CLOSE -> part[s] = ABSENT; closings[s] = closings[s] | BIT(obeyed[s]) }
#ifdef OPEN_FIRST
  :: d_step { s > 0 -> part[s] = OPEN }
#endif
#ifndef ANSWERS
  :: waiting[s] + claimed[s] > 0 && !HAS(span, s) -> assert(false)
#endif
  od
}

#ifdef RECOVER
/* The home lists every shard. Those without a part then close one, like any other. */
inline respan() {
#ifndef NO_RESPAN
  next_epoch(); NOTE_GROWTH;
  for (i : 1 .. NS - 1) { next = (wanted[i] == OPEN -> OPEN : DRAINING); order(i, next) };
#endif
  recovered = true; i = 0; next = 0
}

active proctype operator() {
  byte i, next;
  if
  :: d_step { !calling && !ended ->      /* The home forgets that the bag is wide. */
       span = 1;
       for (i : 1 .. NS - 1) { wanted[i] = ABSENT; ordered_at[i] = 0 };
#ifdef REUSE_EPOCH
       epoch = 0;
#endif
       respan() }
  :: atomic { !calling && !ended ->      /* Shard 1 gets a part and a tuple back, or loses its part. */
       obeyed[1] = 0;
       if
       :: part[1] = OPEN; store(1)
       :: part[1] = DRAINING; store(1)
       :: part[1] = ABSENT; total = total - waiting[1]; waiting[1] = 0; claimed[1] = 0; undoable[1] = 0
       fi;
#ifndef OWN_LOSS_ONLY
       d_step { respan() }
#endif
     }
  fi
}
#endif

#ifdef TRUST_CACHE
#define IS_CURRENT true
#elif defined(SCAN) || defined(WAITER)
#define IS_CURRENT (known_epoch == epoch)
#elif defined(SAME_SHARDS)
#define IS_CURRENT ((span & ~asked) == 0)
#else
#define IS_CURRENT (grew_at <= known_epoch && known_epoch <= epoch)
#endif
#ifdef NO_EPOCH
#define STILL_CURRENT true
#else
#define STILL_CURRENT IS_CURRENT
#endif

inline learn_span() { asked = span; known_epoch = epoch }

inline begin_call() {
  do
  :: d_step { learn_span() }
  :: d_step { calling = true; was_empty = total == 0;
#ifdef SCAN
       stayed = (waiting[0] > 0) | (waiting[1] > 0) << 1 | (waiting[2] > 0) << 2
#endif
     };
     break
  od;
  skip
}

inline end_call() {
  calling = false; ended = true;
  asked = 0; known_epoch = 0; dry = 0; confirmed = 0; clean = 0; stayed = 0; was_empty = false
}

#if defined(SCAN)
active proctype gateway() {
  byte at, visited, passed, i;
  begin_call();
  do
  :: d_step { at < NS -> assert(!HAS(visited, at)); visited = visited | BIT(at); passed++ };
     d_step {
       if :: !IS_CURRENT -> learn_span() :: else fi;
#ifdef INDEX_CURSOR
       at = 0;
       for (i : 1 .. passed) {
#endif
       at = (at == 0 && HAS(asked, 1) -> 1 : (at < 2 && HAS(asked, 2) -> 2 : NS));
#ifdef INDEX_CURSOR
       };
#endif
       i = 0 }
  :: at >= NS -> break
  od;
  atomic {
    assert((stayed & ~visited) == 0);
#ifdef REACH
    assert(!(narrowed && visited == ALL && HAS(stayed, 2)));
#endif
    end_call() }
}

#elif defined(WAITER)
#ifdef CACHE_IF_DOWN
#define CALLED asked
#else
#define CALLED (home_down -> ALL : asked)
#endif
#define MISSES(s) (waiting[s] > 0 && !HAS(CALLED, s))

active proctype gateway() {
  begin_call();
  do
  :: d_step { !parked && !home_down -> if :: IS_CURRENT -> parked = true :: else -> learn_span() fi }
  :: home_down = true
  :: (parked || home_down) && (MISSES(1) || MISSES(2)) -> assert(false)
#ifdef REACH
  :: parked && narrowed && waiting[2] > 0 -> assert(false)
#endif
  od
}

#else
#define ROUND_ONE(s) d_step { HAS(asked & ~dry, s) && waiting[s] == 0 && (s > 0 || IS_CURRENT) -> \
                              dry = dry | BIT(s); clean = clean | BIT(s) }
#define ROUND_TWO(s) d_step { dry == asked && HAS(clean, s) && (s > 0 || STILL_CURRENT) -> \
                              confirmed = confirmed | BIT(s); clean = clean & ~BIT(s) }

active proctype gateway() {
  begin_call();
  do
  :: ROUND_ONE(0) :: ROUND_ONE(1) :: ROUND_ONE(2)
  :: ROUND_TWO(0) :: ROUND_TWO(1) :: ROUND_TWO(2)
  :: d_step { learn_span(); dry = 0; confirmed = 0; clean = 0 }
  :: atomic { dry == asked && (asked == 1 || confirmed == asked) ->     /* One shard needs one round. */
       assert(was_empty);
#ifdef REACH
       assert(!(narrowed && asked > 1 && total > 0));
#endif
       end_call(); break }
  od
}
#endif
