/* A drain goes on taking from any bags while its parts wait for a backup (internal/tools/exporter/rounds.go and parts.go).
 * It may be killed at any step, and the cluster may be replaced by its latest backup. A round has one take, and a take's
 * name is its number. The cluster answers a name again only for the same bag, and until it is acknowledged.
 *
 * Checked: no name is used for two bags, which would strand a take; no take is replayed after its acknowledgement; and the
 * cluster has made every take that is in a visible part, so that it gives none of those rows again.
 *
 * NO_PLAN     A round is not saved before it begins.
 * FIRST_HOLD  A part waits for the backup that follows its first round, and not its last.
 * ACK_HELD    A take is acknowledged while its part waits.
 * REACH       Asserts that no part appears after a restore while a later take is made.
 */
#define TAKES 3

byte made[TAKES], caught[TAKES], backedUp[TAKES];  /* each take's bag, or 0 */
byte begun, stored;
bool isCopying, wasRestored;
byte plan[TAKES], saved, acknowledged;             /* the drain's files, and the cluster's count */
byte after[TAKES];                                 /* the drain's memory */
byte upTo, i, faults;

#define copy(to, from) to[0] = from[0]; to[1] = from[1]; to[2] = from[2]

active proctype site() {
end:
  do
  :: atomic { !isCopying && begun < 3 -> begun++; copy(caught, made); isCopying = true }
  :: atomic { isCopying -> copy(backedUp, caught); stored = begun; isCopying = false }
  :: atomic { faults < 2 -> faults++; upTo = saved }
  :: atomic { faults < 2 -> faults++; upTo = saved; copy(made, backedUp); isCopying = false; wasRestored = true;
      for (i : 0 .. TAKES - 1) { assert(i >= saved || made[i] != 0) }; i = 0 }
#ifndef NO_PLAN
  :: atomic { upTo < TAKES && plan[upTo] == 0 -> if :: plan[upTo] = 1 :: plan[upTo] = 2 fi }
  :: atomic { upTo < TAKES && plan[upTo] != 0 ->
#else
  :: atomic { upTo < TAKES -> if :: plan[upTo] = 1 :: plan[upTo] = 2 fi;
#endif
      assert(upTo >= acknowledged && (made[upTo] == 0 || made[upTo] == plan[upTo]));
      made[upTo] = plan[upTo]; after[upTo] = begun; upTo++ }
  /* A part has one round or two. */
  :: atomic { saved < upTo && stored > after[saved] -> saved++;
#ifdef REACH
      assert(!wasRestored || saved == upTo)
#endif
    }
#ifdef FIRST_HOLD
  :: atomic { saved + 1 < upTo && stored > after[saved] -> saved = saved + 2 }
#else
  :: atomic { saved + 1 < upTo && stored > after[saved + 1] -> saved = saved + 2 }
#endif
#ifdef ACK_HELD
  :: acknowledged = upTo
#else
  :: acknowledged = saved
#endif
  od
}
