/* A design that was tried and not kept: a majority of all shards elects the one that records a name's attempts.
 * See journal/open/89-named-open-takes-wait.md. take_witnessed.pml checks such an election, so here it is one step.
 *
 * Two processes run one named take. Shard 0 is the name's home, and one shard goes down before they start.
 *
 * Checked: the name wins at most once, and a caller waits only for the shard of an attempt that it has made.
 *
 * Variants that show its limits (define one):
 *   OLD_RECORD   process 0 uses the home without an election, as before an upgrade or while its bag is narrow
 *   LATE_OUTAGE  the shard goes down at any time
 *   ASK_HOME     as OLD_RECORD, but nobody is elected until the home has answered
 */
#define NS 3
#define NA 2  /* attempts; the last one does not miss */
#if defined(OLD_RECORD) || defined(ASK_HOME)
#define IS_OLD (_pid == 0)
#else
#define IS_OLD false
#endif

mtype = { missed, won };

byte down = NS, elected = NS;
byte target[NS * NA] = NS;  /* by recorder and attempt */
mtype outcome[NS * NA];
byte wins;
bool is_excused[2];

inline choose(slot) {
  if
  :: slot != NS
  :: slot == NS && down != 0 -> slot = 0
  :: slot == NS && down != 1 -> slot = 1
  :: slot == NS && down != 2 -> slot = 2
  fi
}

active [2] proctype taker() {
  byte recorder, at;
#ifndef LATE_OUTAGE
  IS_OLD || down != NS;
#endif
  if
  :: IS_OLD
#ifdef ASK_HOME
  :: !IS_OLD && down != 0
#else
  :: atomic { !IS_OLD -> choose(elected); recorder = elected; at = recorder * NA }
#endif
  fi;
  do
  :: atomic { down != recorder -> choose(target[at]); is_excused[_pid] = true };
     atomic {
       down != target[at];
       if
       :: outcome[at]
       :: !outcome[at] && at % NA < NA - 1 -> outcome[at] = missed
       :: !outcome[at] -> outcome[at] = won; wins++; assert(wins == 1)
       fi;
       if
       :: outcome[at] == won -> break
       :: else -> at++; is_excused[_pid] = false
       fi
     }
  od
}

active proctype outage() {
  if :: down = 0 :: down = 1 :: down = 2 fi;
  timeout;
  assert(is_excused[1])
}
