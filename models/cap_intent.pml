/* How a bag gets a cap (catalog/intents.go, leader/caps/cap_intents.go, machine/caps/job_bags.go).
 *
 * Owners record intents to cap the bag, or choose to keep all its tuples, and then take no further part. The leader of the
 * bag's home has every shard log a bar, and tells the catalog whether all did. It may be replaced at any step, and the
 * bars and verdicts of earlier leaders arrive at any later time. Shards hear of any recorded cap at any later time,
 * and workers claim whenever a shard lets them.
 *
 * Checked: no shard drops tuples under the catalog's cap while any has been claimed from. When all has come to rest,
 * no intent is open, and a shard refuses claims only if the bag has a cap.
 *
 * Broken variants:
 *   ONLY_ASK      a shard says whether it was claimed from, and bars nothing
 *   HOME_ONLY     only the home is asked
 *   LATE_BAR      a shard obeys a bar whose intent it knows to be decided
 *   ANY_VERDICT   the catalog takes a verdict on an earlier intent for the open one
 *   QUIET_REFUSAL a refusal leaves the cap's serial as it was
 */
#define NS 2
#define CHOICES 3
#define at(intent, s) ((intent) * NS + (s))

/* The catalog: intent is the serial of the open one or zero, and serial is that of the cap. */
byte choices, intent, serial;
bool isCap[CHOICES + 1], isRecorded[CHOICES + 1];
/* What is on its way, by serial. A call may arrive twice, since each leader makes its own. */
bool isAsked[CHOICES + 1];
byte arrivals[(CHOICES + 1) * NS];
bool hasAgreed[(CHOICES + 1) * NS], hasMissed[CHOICES + 1], isTold[CHOICES + 1];
/* The shards. bar is the serial of the latest intent that has barred claims, or zero. */
byte heard[NS], bar[NS];
bool wasClaimed[NS];

#define isCapped(s) isCap[heard[s]]

inline bars(i) {
    atomic {
        isAsked[i] && arrivals[at(i, s)] < 2 -> arrivals[at(i, s)]++;
        if
        :: wasClaimed[s] -> hasMissed[i] = true
        :: else ->
            hasAgreed[at(i, s)] = true;
#if defined(LATE_BAR)
            bar[s] = (i > bar[s] -> i : bar[s])
#elif !defined(ONLY_ASK)
            bar[s] = (i > heard[s] && i > bar[s] -> i : bar[s])
#endif
        fi
    }
}

inline hears(i) {
    atomic { isRecorded[i] && heard[s] < i -> heard[s] = i; bar[s] = (bar[s] > i -> bar[s] : 0) }
}

active [NS] proctype shard() {
    byte s = _pid;
end:
    do
    :: atomic { !isCapped(s) && bar[s] == 0 && !wasClaimed[s] -> wasClaimed[s] = true }
    :: bars(1)
    :: bars(2)
    :: bars(3)
    :: hears(1)
    :: hears(2)
    :: hears(3)
    od
}

#ifdef HOME_ONLY
#define allAgree(i) hasAgreed[at(i, 0)]
#else
#define allAgree(i) (hasAgreed[at(i, 0)] && hasAgreed[at(i, 1)])
#endif
#ifdef ANY_VERDICT
#define isAbout(i) (intent != 0)
#else
#define isAbout(i) (intent == i)
#endif

inline record(i, keeps) { isCap[i] = keeps; isRecorded[i] = true; serial = i; intent = 0 }

inline decides(i) {
    if
    :: atomic { !isTold[i] && allAgree(i) -> isTold[i] = true; if :: isAbout(i) -> record(intent, true) :: else fi }
    :: atomic {
        !isTold[i] && hasMissed[i] -> isTold[i] = true;
        if
#ifdef QUIET_REFUSAL
        :: isAbout(i) -> intent = 0
#else
        :: isAbout(i) -> record(intent, isCap[serial])
#endif
        :: else
        fi
    }
    fi
}

active proctype catalog() {
    do
    :: atomic { choices < CHOICES -> choices++; intent = choices }
    :: atomic { choices < CHOICES -> choices++; record(choices, false) }
    :: atomic { intent != 0 && !isAsked[intent] -> isAsked[intent] = true }
    :: decides(1)
    :: decides(2)
    :: decides(3)
    :: timeout -> break
    od;
    assert(intent == 0);
    assert(isCap[serial] || bar[0] == 0 && bar[1] == 0 && !isCapped(0) && !isCapped(1))
}

active proctype watcher() {
end:
#ifdef REACH
    atomic { isCapped(0) && isCapped(1) -> assert(false) }
#else
    atomic { isCap[serial] && (wasClaimed[0] || wasClaimed[1]) -> assert(false) }
#endif
}
