/* Reports that overtake the messages which a full shard has turned away (machine/outbox/overtaking.go).
 *
 * An outbox has any four messages: results, reports and a recount's stages. The sender's leader may be replaced, and
 * the receiver's disk may fill and empty, at any time. A call may be late, repeated or lost.
 *
 * Checked: each report takes effect once, after all earlier reports and stages, and before any later stage.
 *
 * Broken variants:
 *   AGAIN       a report that has overtaken takes effect again when it comes in order
 *   PAST_STAGE  a report overtakes a stage
 *   NO_AFTER    the receiver takes reports although it may lack earlier ones
 *   REACH       asserts that no report ever overtakes
 */
#define COUNT 4

mtype = { result, report, stage };
mtype message[COUNT + 1];
bool hasRun[COUNT + 1];

/* The receiver's log has these. */
byte received, overtaken;
/* The sender's leader knows these. */
byte arrived, heard;
/* A call has the reports after its first number, up to its second. */
chan calls = [2] of { byte, byte };

#define max(a, b) (a > b -> a : b)

inline run_message(n) {
    assert(!hasRun[n]);
    hasRun[n] = true;
    for (j : 1 .. n - 1) { assert(hasRun[j] || message[j] == result && message[n] == report) }
    j = 0
}

active proctype shards() {
    byte i, j, after, last;
    atomic {
        for (i : 1 .. COUNT) { if :: message[i] = result :: message[i] = report :: message[i] = stage fi }
        i = 0
    }
end:
    do
    :: d_step { received < COUNT -> received++;
        if
#ifndef AGAIN
        :: message[received] == report && received <= overtaken
#else
        :: false
#endif
        :: else -> run_message(received)
        fi }
    :: arrived = received
    :: heard = max(received, overtaken)
    :: d_step { arrived = 0; heard = 0 }
    :: atomic { nfull(calls) ->
#ifdef NO_AFTER
        select (after : 0 .. COUNT);
#else
        after = max(arrived, heard);
#endif
        last = after;
        do
#ifdef PAST_STAGE
        :: last < COUNT -> last++
#else
        :: last < COUNT && message[last + 1] != stage -> last++
#endif
        :: break
        od;
        calls ! after, last; after = 0; last = 0 }
    :: atomic { calls ? after, last ->
        if
        :: calls ! after, last
        :: true
        fi;
        if
        :: true
#ifndef NO_AFTER
        :: after <= max(received, overtaken) ->
#else
        :: true ->
#endif
            for (i : after + 1 .. last) {
                if
                :: message[i] == report && i > max(received, overtaken) ->
#ifdef REACH
                    assert(i == received + 1);
#endif
                    run_message(i); overtaken = i
                :: else
                fi
            }
        fi;
        i = 0; after = 0; last = 0 }
    od
}
