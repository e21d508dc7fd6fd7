/* A taken member holds its group until its take can no longer be undone (machine/taken_members.go,
 * gateway/taken_members.go, leader/fanin.go).
 *
 * A take has removed a group's last member. Reports reach the group's shard in order, at any time. The taker is a library
 * that confirms its takes, one that never does (OLD), or a drain (DRAIN). It may die, or lose its connection and go to a
 * second gateway. Gateways may die, and a new leader counts silence from zero. Time passes in ticks, and a call takes none.
 *
 * Checked: the last job appears, but never while the member is back in its bag, unless the undo was late. It is late
 *   for any taker, once the shard could not have heard of it for PATIENCE, less the time between two signs of life;
 *   for one that confirms, WAIT after its notice of delivery;
 *   for an OLD one, WAIT after a gateway first had its reply;
 *   for a drain, PATIENCE after its take, since nobody renews its hold.
 * The hold also ends in time: WAIT after a notice whose gateway lives, WAIT after a mark or the next election,
 * and PATIENCE after the taker's connection or the next election.
 *
 * Broken variants:
 *   NO_HOLD       a take reports its member at once
 *   FREE_FIRST    an undo sends the take's report before its own
 *   NO_KEEP       a gateway sends no signs of life
 *   KEEP_CLOSED   it goes on with them after the connection has ended
 *   NO_NOTICE     it ignores a notice of delivery
 *   NO_MARK       with OLD, it logs no MarkTaken
 *   MARK_IN_TAKE  with OLD, the take's own entry has the mark
 *   KEEP_REPORT   an undo leaves the take's report held
 */
#define WAIT     2
#define PATIENCE 7
#define NOWHERE  2
#define count(clock) clock = (clock <= PATIENCE -> clock + 1 : clock)

mtype = { asking, answered, delivered, ended };
mtype taker = asking;
/* at is the taker's gateway, and used counts those that it has had. */
byte at, used = 1;

typedef Haul { bool hasMembers, awaitsTaker; byte since }
Haul haul[2];
bool hasReply;

/* These are the member's shard and its leader. */
bool isHeld, isMarked, hasRecord = true, isInBag;
byte silence;
chan reports = [3] of { short };

short left = 1;
bool hasLastJob;

/* These clocks serve only the checks. A taker has had a gateway with its reply for stay, or none for away.
 * Only a stay of more than WAIT before its notice is sure to bring a sign of life, and so ends unheard. */
byte stay, away, unheard, sinceGrace, sinceElection, sinceReply;
bool isInGrace, isLate, wasAnswered;
byte noticedAt = NOWHERE;

inline free() {
    if
    :: isHeld -> reports ! -1; isHeld = false; isMarked = false; silence = 0
    :: else
    fi
}

inline undo() {
    isInBag = true;
#ifdef FREE_FIRST
    free();
#endif
    reports ! 1;
#ifndef KEEP_REPORT
    free();
#endif
    hasRecord = false
}

#ifdef KEEP_CLOSED
#define isOpen(g) true
#else
#define isOpen(g) (at == g)
#endif
#define isDue(g)    (haul[g].hasMembers && (!haul[g].awaitsTaker || isOpen(g)) && haul[g].since >= WAIT)
#define isLeaderDue (isHeld && silence >= (isMarked -> WAIT : PATIENCE))

#ifdef DRAIN
#define isHeard false
#define LONGEST_SILENCE PATIENCE
#else
#define isHeard hasReply
#define LONGEST_SILENCE (PATIENCE - WAIT)
#endif

inline check(g) {
    if
    :: haul[g].awaitsTaker ->
#ifndef NO_KEEP
        silence = 0;
#endif
        haul[g].since = 0
    :: else -> free(); haul[g].hasMembers = false
    fi
}

inline disconnect() { at = NOWHERE; hasReply = false; stay = 0 }

inline crash(g) {
    haul[g].hasMembers = false;
    noticedAt = (noticedAt == g -> NOWHERE : noticedAt);
    if
    :: at == g -> disconnect()
    :: else
    fi
}

inline age(g) { haul[g].since = (haul[g].hasMembers -> haul[g].since + (haul[g].since < WAIT) : 0) }

active proctype world() {
    short change;
    isHeld = true;
#ifdef NO_HOLD
    free();
#endif
#ifdef MARK_IN_TAKE
    isMarked = true;
#endif
    do
    :: atomic { /* A gateway gets the take's outcome. */
        taker == asking && at != NOWHERE && !hasReply -> hasReply = true; away = 0;
#if defined(OLD)
        haul[at].hasMembers = true; isInGrace = true
#elif !defined(DRAIN)
        haul[at].hasMembers = true; haul[at].awaitsTaker = true
#endif
    }
    :: atomic { /* It sends the reply, which may be lost. */
        taker == asking && hasReply ->
#if defined(OLD) && !defined(NO_MARK)
        isMarked = isHeld; silence = 0; haul[at].since = 0;
#endif
        if
        :: taker = answered; wasAnswered = true
        :: disconnect()
        fi
    }
#if !defined(OLD) && !defined(DRAIN)
    :: atomic { /* The notice of delivery counts only at the gateway that has answered. */
        taker == answered -> taker = delivered; isInGrace = true;
        if
        :: hasReply ->
#ifndef NO_NOTICE
            haul[at].awaitsTaker = false; haul[at].since = 0;
#endif
            noticedAt = at
        :: skip
        fi
    }
#endif
    :: atomic {
        (taker == answered || taker == delivered) && at != NOWHERE ->
        if
        :: undo()
        :: free(); hasRecord = false /* This is a confirmation, an acknowledgement or the slot's next request. */
        fi;
        assert(!isHeld);
        haul[at].hasMembers = false; taker = ended
    }
    :: atomic { at != NOWHERE -> disconnect() }
    :: atomic { at == NOWHERE && used < 2 -> at = used; used++ }
    :: atomic { crash(0) }
    :: atomic { crash(1) }
    :: atomic { isDue(0) -> check(0) }
    :: atomic { isDue(1) -> check(1) }
    :: atomic { isLeaderDue -> free() }
    :: atomic { silence = 0; sinceElection = 0 }
    :: atomic { isInBag -> isInBag = false; reports ! -1 } /* A worker finishes the member. */
    :: atomic {
        reports ? change ->
        if
        :: !hasLastJob -> left = left + change; hasLastJob = (left == 0)
        :: else
        fi;
        change = 0
    }
    :: assert(!(hasLastJob && isInBag) || isLate)
    :: assert(hasLastJob || isHeld || isInBag || len(reports) > 0)
    :: atomic {
        hasRecord && !isDue(0) && !isDue(1) && !isLeaderDue ->
        assert(!(isHeld && noticedAt != NOWHERE && sinceGrace >= WAIT));
        assert(!(isHeld && !isHeard && away >= PATIENCE && sinceElection >= PATIENCE));
#ifdef OLD
        assert(!(isHeld && sinceReply >= WAIT && sinceElection >= WAIT));
        sinceReply = sinceReply + (wasAnswered && sinceReply < WAIT);
#endif
        age(0); age(1);
        silence = silence + isHeld;
        count(sinceElection);
        sinceGrace = sinceGrace + (isInGrace && sinceGrace < WAIT);
        count(away); count(unheard);
        away = (isHeard -> 0 : away);
        stay = (isHeard && !isInGrace -> stay + (stay <= WAIT) : 0);
        unheard = (stay > WAIT -> 0 : unheard);
        isLate = isLate || unheard >= LONGEST_SILENCE || sinceGrace >= WAIT
    }
#ifdef REACH
    :: assert(!(isInBag && !isLate && sinceElection > WAIT && used == 2))
#endif
    od
}
