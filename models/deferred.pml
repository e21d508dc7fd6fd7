/* Pending updates of a wide bag that lack room under a quota go to the end of their queue (machine/updates/resolve.go, leader/growing_updates.go).
 *
 * Updates 0 and 1 are one client's and have one pattern. Update 2 is a finish's, which needs no room, and has another. A
 * round's finding is of any age, and names the home or the part. A PutOff, which release 0.5 logs, has any numbers, since it may be applied late.
 * A Try and its answer may be lost, or come again at any later time. The client may cancel its updates or send them again.
 * wide_update.pml checks what the rounds find, so a match may come and go at any time here.
 *
 * Checked: an update runs at most once, has run if it is answered, and never runs if it is cancelled. One that has run stays
 * pending until it is answered, and a finish's is never dropped. A requeue keeps the order of a client's updates,
 * and those grow only by the room that their entry has.
 *
 * Broken variants:
 *   MOVE_SENT     a requeue also moves updates that are with the part
 *   ONLY_DEFERRED it leaves their client's later updates where they are
 *   FORGET_COPY   a requeued update is not known to be pending when its request comes again
 *   RETRY_IN_PART a part runs a Try again if it has deferred some of it
 *   NO_LIMIT      replicas do not hold updates to their entry's room
 */
#define N      3
#define FINISH 2
#ifndef TRIES
#define TRIES  3
#endif
#define HAS(set, i) ((set) >> (i) & 1)
#define patternOf(u) ((u) / FINISH)
#define outcomeOf(try, place) outcomes[((try) - 1) * N + (place)]

mtype = { done, deferred, cancelled };

/* The home has these. sentIn is the number of an update's Try, or zero. */
byte queue[N], length, sentIn[N], lastTry;
bool isPending[N];
mtype answer[N];

/* trials are those of the last Try that was sent. An earlier one has been run, so the part answers it from its record or refuses it. */
byte trials[N], trialCount, partsTry;
mtype outcomes[TRIES * N];

byte runs[N];
bool hasFinishCome;
/* These are zero between steps. */
byte i, place, u, room, grown, ends, defers, found, number;
bool isHeld;
hidden byte j, kept, movedCount, moved[N], firstBefore, firstAfter;

inline endStep() {
    assert(grown <= room);
    i = 0; place = 0; u = 0; room = 0; grown = 0; ends = 0; defers = 0; found = 0; number = 0; isHeld = false
}

#ifdef NO_LIMIT
#define hasRoom true
#else
#define hasRoom (grown < room)
#endif

#ifdef MOVE_SENT
#define mayMove(u) ((u) != FINISH)
#else
#define mayMove(u) ((u) != FINISH && sentIn[u] == 0)
#endif

#ifdef ONLY_DEFERRED
#define clientWaits false
#else
#define clientWaits (movedCount > 0)
#endif

#ifdef RETRY_IN_PART
#define isNewTry (trialCount > 0 && (lastTry > partsTry || outcomeOf(lastTry, trialCount - 1) == deferred))
#else
#define isNewTry (lastTry > partsTry)
#endif

inline runUpdate() {
    runs[u]++;
    assert(runs[u] == 1 && answer[u] != cancelled)
}

/* This is endPending for the set ends, and then requeueDeferred for the set defers. */
inline endAndRequeue() {
    d_step {
        kept = 0; movedCount = 0; firstBefore = FINISH; firstAfter = FINISH;
        for (j : 0 .. length - 1) {
            u = queue[j]; queue[j] = 0;
            firstBefore = (firstBefore == FINISH && !HAS(ends, u) -> u : firstBefore);
            if
            :: HAS(ends, u) -> isPending[u] = false
            :: !HAS(ends, u) && mayMove(u) && (HAS(defers, u) || clientWaits) -> moved[movedCount] = u; movedCount++
            :: else -> queue[kept] = u; kept++
            fi
        }
        for (j : 0 .. movedCount - 1) {
#ifdef FORGET_COPY
            isPending[moved[j]] = false;
#endif
            queue[kept + j] = moved[j]
        }
        length = kept + movedCount;
        for (j : 0 .. length - 1) { firstAfter = (firstAfter == FINISH -> queue[j] : firstAfter) }
        assert(firstAfter == firstBefore);
        for (j : 0 .. N - 1) { assert((answer[j] == done -> runs[j] == 1 : runs[j] == 0 || sentIn[j] != 0)) }
        assert(!hasFinishCome || isPending[FINISH] || answer[FINISH] == done);
        endStep()
    }
}

/* A Resolve has findings for some patterns, and drops those that have an update with the part. */
inline find() {
    select(found : 1 .. 3);
    found = found & ~((sentIn[0] + sentIn[1] > 0) | (sentIn[FINISH] > 0) << 1)
}

active proctype shards() {
    do
    :: atomic { /* An update comes, or comes again. */
        select(u : 0 .. FINISH);
        if
        :: !isPending[u] && answer[u] == 0 && length < N ->
            queue[length] = u; length++; isPending[u] = true; hasFinishCome = hasFinishCome || u == FINISH
        :: else
        fi;
        u = 0
    }
    :: atomic { /* The home applies a cancel. */
        select(u : 0 .. 1);
        if
        :: sentIn[u] == 0 && answer[u] == 0 -> answer[u] = cancelled; ends = 1 << u
        :: else
        fi;
        endAndRequeue()
    }
    :: atomic { /* It applies a Resolve for itself. */
        find();
        select(room : 0 .. 1);
        for (i : 0 .. length - 1) {
            u = queue[i];
            if
            :: HAS(found, patternOf(u)) ->
                if
                :: u == FINISH || hasRoom -> runUpdate(); grown = grown + (u != FINISH); answer[u] = done; ends = ends | 1 << u
                :: u != FINISH -> runUpdate(); answer[u] = done; ends = ends | 1 << u /* It does not grow. */
                :: u != FINISH && !hasRoom -> defers = defers | 1 << u /* It would create its tuple. */
                :: u != FINISH && !hasRoom -> ends = ends | 1 << u /* It would enlarge one, and is served anew. */
                fi
            :: skip
            fi
        }
        skip;
        endAndRequeue()
    }
    :: atomic { /* It applies a Resolve for the part, whose round began when the queue was shorter by some. */
        lastTry < TRIES && sentIn[0] + sentIn[1] + sentIn[FINISH] == 0 ->
        find();
        select(number : 0 .. length);
        for (i : 0 .. number - 1) {
            if
            :: HAS(found, patternOf(queue[i])) -> sentIn[queue[i]] = lastTry + 1; trials[place] = queue[i]; place++
            :: else
            fi
        }
        trialCount = (place > 0 -> place : trialCount);
        lastTry = lastTry + (place > 0);
        endStep()
    }
    :: atomic { /* The part applies a Try. */
        isNewTry -> partsTry = lastTry;
        select(room : 0 .. 1);
        for (i : 0 .. trialCount - 1) {
            u = trials[i];
            if
            :: u != FINISH && !hasRoom -> outcomeOf(lastTry, i) = deferred; isHeld = true
            :: u != FINISH && hasRoom && !isHeld -> runUpdate(); grown++; outcomeOf(lastTry, i) = done
            :: u == FINISH || !isHeld -> runUpdate(); outcomeOf(lastTry, i) = done
            :: outcomeOf(lastTry, i) = 0
            fi
        }
        endStep()
    }
    :: atomic { /* The home applies the answer to any Try, whose outcomes it matches to its updates by their order. */
        partsTry > 0 -> select(number : 1 .. partsTry);
        for (i : 0 .. length - 1) {
            u = queue[i];
            if
            :: sentIn[u] == number ->
                if
                :: outcomeOf(number, place) == done -> answer[u] = done; ends = ends | 1 << u
                :: outcomeOf(number, place) == deferred -> defers = defers | 1 << u
                :: else
                fi;
                sentIn[u] = 0; place++
            :: else
            fi
        }
        skip;
        endAndRequeue()
    }
    :: atomic { select(defers : 1 .. 3); skip; endAndRequeue() } /* It applies a PutOff. */
#ifdef REACH
    :: assert(!(outcomeOf(1, 0) == deferred && answer[0] == done && answer[1] == done && answer[FINISH] == done))
#endif
    od
}
