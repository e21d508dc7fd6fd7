/* A field's first float makes floats of all the sums of a wide family, in steps (machine/updates/conversions.go, leader/rounds/conversions.go).
 *
 * The sums have two numeric fields, and so four bags. A bag's number has a bit for each float, and is also its place in a walk,
 * since an int sorts before a float. The sums are on one part, and each field's first float begins a conversion. A step looks at one
 * tuple, and may be applied again at any later time. A new leader starts each walk again. Adds put their sum at the tail of its
 * bag, with floats in any of the fields that have had one. A part closes for a bag in which it has nothing, at any time. The home's
 * own walk is the same, but needs no part. wide_sum.pml checks the spans, and how adds find their sums.
 *
 * Checked: once a float's finish is answered, no sum has an int in that field. No sum is in a bag without a part.
 *
 * Broken variants:
 *   NO_WAIT       the finish does not wait for its conversion
 *   END_ALL       a Converted ends every conversion of the family
 *   ONLY_FIRST    only the family's first float begins one
 *   FLOATS_FIRST  a walk comes to the floats before the ints
 *   KEEP_FROM     a step uses its cursor's number in later bags too
 *   SKIP_MISSED   a walk passes a tuple whose new bag lacks a part
 *   UNLISTED      a step converts that tuple anyway
 */
#ifndef SUMS
#define SUMS 2
#endif
#define ADDS 2
#define BAGS 4
#define NONE 255
#define HAS(set, i) ((set) >> (i) & 1)

#ifdef FLOATS_FIRST
#define rank(b) (BAGS - (b))
#else
#define rank(b) ((b) + 1)
#endif

/* The part has these. parts has a bit for each bag. */
byte bag[SUMS], seq[SUMS], tail[BAGS], parts = 1, adds;

/* Conversion c is begun by field c. floats is zero until then. A walk's cursor is a bag's rank and a number. */
byte converted, floats[2], at[2], from[2];
bool isRunning[2], hasWalked[2];

/* These are zero between steps. */
byte c, i, s, to, stepAt, stepFrom;

inline endStep() { c = 0; i = 0; s = 0; to = 0; stepAt = 0; stepFrom = 0 }

#ifdef KEEP_FROM
#define isAhead(i) (rank(bag[i]) >= stepAt && seq[i] >= stepFrom)
#else
#define isAhead(i) (rank(bag[i]) > stepAt || rank(bag[i]) == stepAt && seq[i] >= stepFrom)
#endif
#define isBefore(i, s) (rank(bag[i]) < rank(bag[s]) || bag[i] == bag[s] && seq[i] < seq[s])

#ifdef UNLISTED
#define hasPart true
#else
#define hasPart HAS(parts, to)
#endif

inline replace() {
    assert(HAS(parts, to));
    bag[s] = to; seq[s] = tail[to]; tail[to]++
}

/* This applies a Convert. It leaves the next cursor, or NONE in s at the end of the walk. */
inline convert() {
    s = NONE;
    for (i : 0 .. SUMS - 1) {
        if
        :: (floats[c] & ~bag[i]) != 0 && isAhead(i) && (s == NONE || isBefore(i, s)) -> s = i
        :: else
        fi
    }
    to = (s == NONE -> 0 : bag[s] | floats[c]);
    if
    :: s != NONE && hasPart -> stepAt = rank(bag[s]); stepFrom = seq[s] + 1; replace()
#ifdef SKIP_MISSED
    :: s != NONE && !hasPart -> stepAt = rank(bag[s]); stepFrom = seq[s] + 1
#endif
    :: else
    fi
}

#ifdef NO_WAIT
#define isAnswered(c) HAS(converted, c)
#else
#define isAnswered(c) (HAS(converted, c) && !isRunning[c])
#endif

active proctype shards() {
    atomic { for (s : 0 .. SUMS - 1) { replace() }; endStep() }
    do
    :: atomic {
        select(c : 0 .. 1);
        if
        :: !HAS(converted, c) ->
            converted = converted | 1 << c; floats[c] = converted;
#ifdef ONLY_FIRST
            isRunning[c] = (converted == 1 << c)
#else
            isRunning[c] = true
#endif
        :: isRunning[c] -> /* The leader gets a step's answer. */
            stepAt = at[c]; stepFrom = from[c];
            convert();
            at[c] = stepAt; from[c] = stepFrom; hasWalked[c] = hasWalked[c] || s == NONE
        :: floats[c] != 0 -> /* A step's answer is lost, or the step is an earlier leader's. */
            select(stepAt : 0 .. BAGS); select(stepFrom : 0 .. SUMS + ADDS);
            convert()
        :: hasWalked[c] -> /* The home applies Converted. */
#ifdef END_ALL
            isRunning[1 - c] = false;
#endif
            isRunning[c] = false
        :: at[c] = 0; from[c] = 0
        :: isAnswered(c) -> for (i : 0 .. SUMS - 1) { assert(HAS(bag[i], c)) }
        fi;
        endStep()
    }
    :: atomic { /* An add runs. */
        adds < ADDS -> select(s : 0 .. SUMS - 1); select(to : 0 .. BAGS - 1);
        to = bag[s] | to & converted;
        if
        :: HAS(parts, to) -> replace(); adds++
        :: else
        fi;
        endStep()
    }
    :: atomic { /* The part obeys an order, or closes. */
        select(to : 0 .. BAGS - 1);
        parts = parts ^ 1 << to;
        for (i : 0 .. SUMS - 1) { parts = parts | 1 << bag[i] }
        endStep()
    }
#ifdef REACH
    :: assert(!(isAnswered(0) && isAnswered(1) && adds == 0))
#endif
    od
}
