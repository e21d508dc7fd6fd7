/* A take with a library ID, whose bag widens while its client moves from gateway to gateway.
 * journal/wide/wide-bags.md has the design.
 *
 * Shard 0 is the bag's home, and shard 1 has a part at times. A copy without an attempt is attempt 0, which is today's
 * directed take. Once the home has applied Widen, it answers "wide" to any attempt 0 that has no record, and logs nothing.
 * A Close does not know its bag, and may still be logged. The catalog lists the bag after Widen. Each gateway may or may
 * not have heard of the listing. A call that was sent may arrive at any later time.
 * Later attempts are those of take_library.pml, and may miss for any reason.
 *
 * Checked: the request wins at most once, and never if its client is told "none" or "cancelled". If the home goes down
 * for good, the take still ends, unless its last attempt is there or nobody can tell that attempt 0 was not made.
 * With OUT the request is an out, whose attempt 0 the home always runs. It gets no offers: after a miss, a gateway
 * makes the next attempt at the home, which never misses.
 *
 * Broken variants (define one):
 *   SKIP_HOME       any copy passes over attempt 0 at a gateway that knows the listing
 *   LATE_TOKEN      a client adds the listing's token to a request that it has already sent
 *   LIST_FIRST      the catalog lists the bag before the home has applied Widen
 *   EARLY_WIDE      a leader answers "wide" when it has proposed Widen
 *   WIDE_FIRST      the home answers "wide" without looking for a record
 *   NARROW_AGAIN    a home whose last part has closed runs attempt 0 again
 *   IGNORE_ATTEMPT  a gateway that takes the bag for narrow ignores the request's attempt, as today's does
 *   ALWAYS_HOME     no copy passes over attempt 0
 *   NO_TOKEN        only a first copy does
 *   UNLOGGED_MISS   a shard without an open part turns a request away and logs nothing
 *   GATEWAY_PICKS   (OUT) a gateway chooses the shard without its client
 * REACH asserts that a good ending cannot happen, so it must fail too.
 */
#define NA 3  /* attempts; the last one does not miss */
#ifndef NG
#define NG 2  /* gateways, in the order in which the client uses them */
#endif
#ifdef OUT
#define IS_TAKE false
#else
#define IS_TAKE true
#endif

mtype = { missed, won, nothing, undecided, listening, offered };

/* In the logs. */
bool proposed, wide, listed, home_down;
mtype outcome[NA];

/* In the network. */
chan copies[NG] = [NA + 1] of { byte, bool, bool, bool };     /* attempt, cancel, first copy, token */
bool take_sent[NA], close_sent;
mtype reply[NG];

/* In the client. */
byte at, attempt, target[NA];
bool begun, cancel, token;
mtype told;

/* In the gateways. */
mtype state[NG];
byte last[NG], offer[NG];

/* For the checks only. */
byte wins;
bool heard_first, stale_gateway;

inline win(n) { outcome[n] = won; wins++; assert(wins == 1 && told != nothing) }

active proctype bag() {
  proposed = true;
#ifdef LIST_FIRST
  listed = true;
#endif
  wide = true;
  listed = true;
  if
  :: home_down = true
#ifdef NARROW_AGAIN
  :: wide = false
#endif
  :: skip
  fi
}

inline send(is_first) {
#ifdef LATE_TOKEN
  token = listed;
#endif
  copies[at] ! attempt, cancel, is_first, token
}

active proctype client() {
  atomic {
    if
    :: skip
    :: listed -> token = true; heard_first = true
    :: wide -> attempt = 1; target[1] = 1         /* a hint */
    fi;
    begun = true; send(true)
  };
  do
  :: d_step { !told && reply[at] -> told = reply[at]; assert((told == won) == (wins == 1)) }
  :: d_step { !told && !cancel && state[at] == offered && attempt == last[at] ->
       attempt++; target[attempt] = offer[at]; send(false) }
  od
}

active proctype mishaps() {
  begun;
  do
  :: d_step { !told && at < NG - 1 -> at++; send(false) }
  :: d_step { IS_TAKE && !told && !cancel -> cancel = true; send(false) }
  :: break
  od
}

#if defined(SKIP_HOME)
#define PASSES_OVER true
#elif defined(ALWAYS_HOME)
#define PASSES_OVER false
#elif defined(NO_TOKEN)
#define PASSES_OVER is_first
#else
#define PASSES_OVER (is_first || has_token)
#endif
#if defined(EARLY_WIDE)
#define SAYS_WIDE (proposed && !outcome[0])
#elif defined(WIDE_FIRST)
#define SAYS_WIDE wide
#else
#define SAYS_WIDE (wide && !outcome[0])
#endif
#define IS_UP(n) (target[n] == 1 || !home_down)

inline answer(how) { reply[g] = (reply[g] -> reply[g] : how); state[g] = 0; last[g] = 0 }

inline commit(n) {
  state[g] = undecided; last[g] = n; offer[g] = 0;
  if
  :: n == 0 && cancels -> close_sent = true
  :: else -> take_sent[n] = true
  fi
}

active [NG] proctype gateway() {
  byte g = _pid % NG, a;
  bool cancels, is_first, has_token;
  do
  :: atomic { copies[g] ? a, cancels, is_first, has_token;
       if
       :: !state[g] && a > 0 -> commit(a)
       :: !state[g] && a == 0 && IS_TAKE && listed && PASSES_OVER -> state[g] = listening
       :: !state[g] && a == 0 && !(IS_TAKE && listed && PASSES_OVER) -> stale_gateway = stale_gateway || !listed; commit(0)
       :: !state[g] && a == 0 -> stale_gateway = true; commit(0)
#ifdef IGNORE_ATTEMPT
       :: !state[g] -> commit(0)
#endif
#ifdef GATEWAY_PICKS
       :: !state[g] && a == 0 && listed -> target[1] = 1; commit(1)
#endif
       :: state[g] == offered && a > last[g] -> commit(a)
       :: state[g] == undecided && last[g] == 0 -> commit(0)
       :: else
       fi;
       a = 0; is_first = false; has_token = false }
  :: d_step { state[g] == undecided && IS_UP(last[g]) && outcome[last[g]] ->
       if
       :: outcome[last[g]] == missed && IS_TAKE -> state[g] = listening
       :: outcome[last[g]] == missed && !IS_TAKE -> a = last[g] + 1; commit(a); a = 0
       :: else -> answer(outcome[last[g]])
       fi }
  :: d_step { IS_TAKE && state[g] == undecided && last[g] == 0 && !home_down && SAYS_WIDE -> state[g] = listening }
  :: d_step { state[g] == listening && !cancels -> state[g] = offered; offer[g] = 1 }
  :: d_step { state[g] == listening && !cancels && !home_down -> state[g] = offered; offer[g] = 0 }
  :: d_step { IS_TAKE && state[g] == listening && !home_down -> answer(nothing) }       /* A probe found none. */
  :: d_step { (state[g] == listening || state[g] == offered) && cancels -> answer(nothing) }
  od
}

active [NA] proctype shards() {
  byte n = _pid % NA;
  if
  :: d_step { n == 0 && take_sent[0] && !home_down && !(IS_TAKE && wide) -> win(0) }
  :: d_step { n == 0 && IS_TAKE && (take_sent[0] || close_sent) && !home_down -> outcome[0] = nothing }
  :: d_step { n > 0 && take_sent[n] && IS_UP(n) -> win(n) }
  :: d_step { n > 0 && n < NA - 1 && take_sent[n] && IS_UP(n) && (IS_TAKE || target[n] == 1) -> outcome[n] = missed };
#ifdef UNLOGGED_MISS
     d_step { win(n) }
#endif
  fi
}

/* Attempt 0 may be in flight if a gateway had not heard of the listing, or if the client had not and has sent two copies. */
#define MAY_BE_AT_HOME (attempt > 0 -> target[attempt] == 0 || !IS_TAKE && outcome[attempt] == missed : !IS_TAKE || stale_gateway || !heard_first && at > 0)

active proctype audit() {
  timeout;
  assert(told || home_down && MAY_BE_AT_HOME);
#ifdef REACH
  assert(!(told == won && outcome[NA - 1] == won && at > 0 && home_down && take_sent[0] == IS_TAKE))
#endif
}
