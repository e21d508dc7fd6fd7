/* The verdict on a campaign's end (gateway/campaign/verdict.go, shard/stages).
 *
 * Jobs go through three stages, each on its own shard. They are written in one step, at any time. The second stage's
 * worker names the first before it claims. The judge names only the last two. It reads their marks one shard
 * at a time, waits for an instant without work, which probe.pml shows it can find, and reads the marks and links.
 * Its early reading of the links may come in time for the first probe, or not.
 *
 * Checked: the verdict "done" comes only when every job has gone through all three stages.
 *
 * Broken variants:
 *   LATE_LINK     the worker names the first stage at any time
 *   READ_ONCE     the judge does not read the links again after the instant
 *   NO_NEW_PROBE  it accepts a mark that it has first read after the instant
 */
#define JOBS 2

byte open[3], ended;
bool isMarked[3], isLinked;

active proctype loader() { open[0] = JOBS }

#ifdef LATE_LINK
active proctype linker() { isLinked = true }
#endif

active [3] proctype worker() {
#ifdef LATE_LINK
    byte s = _pid - 2;
#else
    byte s = _pid - 1;
    isLinked = isLinked || s == 1;
#endif
end:
    do
    :: atomic {
        open[s] > 0 ->
        open[s]--;
        isMarked[s] = true;
        if
        :: s < 2 -> open[s + 1]++
        :: else -> ended++
        fi
    }
    od
}

bool hasBegun[3], knowsLink, hasNews;

inline readMark(s) { atomic { hasNews = hasNews || isMarked[s] && !hasBegun[s]; hasBegun[s] = isMarked[s] } }

inline readMarks(withLinks) {
    readMark(2);
    readMark(1);
    atomic { hasNews = hasNews || withLinks && isLinked && !knowsLink; knowsLink = knowsLink || withLinks && isLinked }
    if
    :: knowsLink -> readMark(0)
    :: else
    fi
}

active proctype judge() {
    if
    :: readMarks(true)
    :: skip
    fi;
    do
    :: readMarks(false);
       atomic { open[1] + open[2] == 0 && (!knowsLink || open[0] == 0) -> hasNews = false }
#ifdef READ_ONCE
       readMarks(false);
#else
       readMarks(true);
#endif
#ifdef NO_NEW_PROBE
       hasNews = false;
#endif
       if
       :: !hasNews && hasBegun[1] && hasBegun[2] && (!knowsLink || hasBegun[0]) -> break
       :: else
       fi
    od;
    assert(ended == JOBS);
#ifdef REACH
    assert(false)
#endif
}
