/* Barring claims before a bag gets a cap (gateway/caps.go, machine/job_bags.go).
 *
 * One owner sets a cap, and with RIVAL another chooses to keep all. The first has every shard log a bar, and then has the
 * catalog record the cap, or lifts its bars if a shard has been claimed from. Shards hear of any recorded choice at any
 * later time, and workers claim whenever a shard lets them. Each step may be the last, as if its node had died.
 *
 * Checked: no shard both drops tuples and has been claimed from. Without a rival, no two shards differ in that either.
 *
 * Broken variants:
 *   ONLY_ASK   a shard says whether it was claimed from, and bars nothing
 *   SPAN_ONLY  only the home is asked
 *   TRUST_BAR  a shard obeys a cap although a rival's choice has ended its bar
 */
#define NS 2

byte serial, heard[NS], barredAfter[NS];
bool isCap[3], isCapped[NS], isBarred[NS], wasClaimed[NS];

active [NS] proctype shard() {
    byte s = _pid, choice;
end:
    do
    :: atomic { !isCapped[s] && !isBarred[s] && !wasClaimed[s] -> wasClaimed[s] = true }
    :: atomic {
        heard[s] < serial ->
        select(choice : heard[s] + 1 .. serial);
        heard[s] = choice;
#ifdef TRUST_BAR
        isCapped[s] = isCap[choice];
#else
        isCapped[s] = isCap[choice] && !wasClaimed[s];
#endif
        isBarred[s] = isBarred[s] && barredAfter[s] >= choice
    }
    :: assert(!(isCapped[s] && wasClaimed[s]))
#ifndef RIVAL
    :: assert(!(isCapped[s] && wasClaimed[1 - s]))
#endif
#ifdef REACH
    :: assert(!isCapped[s])
#endif
    od
}

#ifdef SPAN_ONLY
#define ASKED 1
#else
#define ASKED NS
#endif

active proctype owner() {
    byte s, after;
    bool isRefused;
    after = serial;
    for (s : 0 .. ASKED - 1) {
        atomic {
            isRefused = isRefused || wasClaimed[s];
#ifndef ONLY_ASK
            isBarred[s] = !wasClaimed[s];
#endif
            barredAfter[s] = (heard[s] > after -> heard[s] : after)
        }
    }
    if
    :: isRefused -> for (s : 0 .. NS - 1) { isBarred[s] = false }
    :: else -> atomic { serial++; isCap[serial] = true }
    fi
}

#ifdef RIVAL
active proctype rival() { serial++ }
#endif
