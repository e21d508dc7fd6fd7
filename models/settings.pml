/* A setting names the catalog version that its caller has read (cluster/choices.go).
 *
 * Two callers each read the version and send a setting of one thing, such as a pause and an unpause. Either may give up,
 * and any copy of its setting may reach the catalog at any later time, also twice. A caller that is refused reads again.
 * The catalog's leader may change, and then forgets the recent settings.
 *
 * Checked: once a setting is confirmed, none that was sent before it began undoes it. A refusal is final. No caller is
 * refused more often than others have set the thing or leaders have changed, so all end.
 *
 * Broken variants:
 *   NODE_VERSION  the version is the one that the setting's node has when it gets round to it
 *   QUIET_REPEAT  a setting that changes nothing does not raise the version
 *   FORGETFUL     a new leader takes any version
 */
#define TRIES 4
#define at(c, t) ((c) * TRIES + (t))

byte version = 1, since = 1, setAt[2], elections;
bool value;
/* seen is nonzero for each try that has been sent. */
byte seen[2 * TRIES];
bool isApplied[2 * TRIES], isRefused[2 * TRIES];
/* hasLeft is set once a caller has given up. isLast says that a setting began after the other caller had left, and was confirmed. */
bool hasLeft[2], isLast[2];

active [2] proctype caller() {
    byte c = _pid, t;
    bool isAfter = false;
    isAfter = hasLeft[1 - c];
    do
    :: assert(t < TRIES);
        seen[at(c, t)] = version;
        if
        :: atomic { isApplied[at(c, t)] -> isLast[c] = isAfter; hasLeft[c] = true }; break
        :: isRefused[at(c, t)] -> t++
        :: hasLeft[c] = true; break
        fi
    od
}

active proctype catalog() {
    byte i, c, named;
    if
    :: value = false
    :: value = true
    fi;
end:
    do
    :: atomic {
        select(i : 0 .. 2 * TRIES - 1);
        c = i / TRIES;
#ifdef NODE_VERSION
        named = version;
#else
        named = seen[i];
#endif
        if
        :: seen[i] == 0 || isApplied[i]
        :: seen[i] != 0 && !isApplied[i] && (named < since || named < setAt[1 - c]) -> isRefused[i] = true
        :: else ->
            assert(!isRefused[i]);
            isApplied[i] = true;
            if
#ifdef QUIET_REPEAT
            :: value == c
#endif
            :: else -> version++; setAt[c] = version; value = c
            fi
        fi;
        i = 0; c = 0; named = 0
    }
    :: atomic {
        elections < 2 -> elections++; setAt[0] = 0; setAt[1] = 0;
#ifndef FORGETFUL
        since = version
#endif
    }
    :: assert((!isLast[0] || value == 0) && (!isLast[1] || value == 1))
#ifdef REACH
    :: assert(!(isRefused[0] && isApplied[1]))
#endif
    od
}
