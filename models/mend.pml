/* A checkpoint with unreadable blocks is made whole from another replica's (store/mend.go, consensus/remnants.go).
 *
 * One bag has a history of stores and takes. Its numbers run on from its own tail, or from the shard's count once it
 * has been empty. The mender has the checkpoint of any moment, with any holes. Its source has that of any other moment,
 * may be unable to read any tuple, and may take later checkpoints between supplies. It may also be from a branch that
 * a recovery has given up. A supply covers any first part of a want.
 *
 * With BULK, they are a space's bulk records instead (store/mend_bulk.go). Those have sizes of one or two, whose sum is kept
 * in place of a count, and their numbers are always the shard's next.
 *
 * Checked: a checkpoint that is installed has exactly the tuples that it had before the damage.
 *
 * Broken variants:
 *   NO_COUNT     the mender does not compare its tuples with the count in the bag's record
 *   ANY_TAIL     a source answers for numbers that it has not given out
 *   ANY_INDEX    the supplies may come from several checkpoints
 *   ANY_BRANCH   they may come from across a loss of writes
 *   REUSE        a bag that has been empty starts its numbers again
 */
#define NUMBERS 4
#define MOMENTS 6
#define HAS(set, i) ((set) >> (i) & 1)

/* A tuple is named by the index that stored it. Zero stands for none. */
typedef Checkpoint { byte tuple[NUMBERS]; byte tail, live, appended, index; bool isLost }
Checkpoint now, own, source[2];
byte mended[NUMBERS], taken;

inline copy(to, from) {
    for (i : 0 .. NUMBERS - 1) { to.tuple[i] = from.tuple[i] }
    to.tail = from.tail; to.live = from.live; to.appended = from.appended; to.index = from.index; i = 0
}

#ifdef REUSE
#define restartAt(c) 0
#else
#define restartAt(c) c.appended
#endif

#ifdef BULK
#define SIZE(t) ((t) == 0 -> 0 : 1 + (t) % 2)
#define TAIL(c) c.appended
#define nextNumber(c) c.appended
#define hasBag(c) true
#else
#define SIZE(t) ((t) != 0)
#define TAIL(c) c.tail
#define nextNumber(c) (c.live == 0 -> restartAt(c) : c.tail)
#define hasBag(c) (c.live > 0)
#endif

inline apply(c) {
    c.index++;
    if
    :: c.appended < NUMBERS ->
        c.tail = nextNumber(c);
        c.tuple[c.tail] = c.index + (c.isLost -> 100 : 0);
        c.live = c.live + SIZE(c.tuple[c.tail]); c.tail++; c.appended++
    :: c.appended < NUMBERS -> c.appended++ /* Another bag gets a tuple. */
    :: select(i : 0 .. NUMBERS - 1); c.live = c.live - SIZE(c.tuple[i]); c.tuple[i] = 0; i = 0
    fi
}

#ifdef ANY_TAIL
#define supplies hasBag(source[at])
#else
#define supplies (hasBag(source[at]) && TAIL(source[at]) >= holeEnd)
#endif

#ifdef ANY_INDEX
#define isSameIndex true
#else
#define isSameIndex (sourceIndex == 0 || sourceIndex == source[at].index)
#endif

#ifdef ANY_BRANCH
#define isSameBranch true
#else
#define isSameBranch (!source[at].isLost)
#endif

active proctype repair() {
    byte i, next, holeEnd, end, at, sourceIndex, found;
    do
    :: atomic { taken != 7 && now.index < MOMENTS -> apply(now) }
    :: d_step { !HAS(taken, 2) -> copy(own, now); taken = taken | 4 }
    :: d_step { !HAS(taken, 0) -> copy(source[0], now); taken = taken | 1 }
    :: atomic { !HAS(taken, 0) -> copy(source[0], now); source[0].isLost = true; apply(source[0]); taken = taken | 1 }
    :: d_step { HAS(taken, 0) && !HAS(taken, 1) -> copy(source[1], now); taken = taken | 2 }
    :: atomic { taken == 7 -> copy(now, own); break }
    od;
    /* An attempt that is refused, or whose source cannot read a tuple, just stops. */
    do
    :: d_step { next < TAIL(own) && holeEnd <= next -> mended[next] = own.tuple[next]; found = found + SIZE(mended[next]); next++ }
    :: atomic { next < TAIL(own) && holeEnd <= next -> select(holeEnd : next + 1 .. TAIL(own)) }
    :: at = 1
    :: atomic {
        holeEnd > next && supplies && isSameIndex && isSameBranch ->
        sourceIndex = source[at].index;
        select(end : next + 1 .. holeEnd);
        do
        :: next < end -> mended[next] = source[at].tuple[next]; found = found + SIZE(mended[next]); next++
        :: else -> end = 0; break
        od
    }
#ifdef NO_COUNT
    :: next == TAIL(own) -> break
#else
    :: next == TAIL(own) && found == own.live -> break
#endif
    od;
    atomic { for (i : 0 .. NUMBERS - 1) { assert(mended[i] == own.tuple[i]) }; i = 0 }
#ifdef REACH
    assert(!(found > 0 && sourceIndex != 0 && sourceIndex != own.index))
#endif
}
