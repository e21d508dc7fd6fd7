# 314. With over 64 offers open, a take passed over the urgent jobs that they held

**Found by** the tester of the core.

**How it showed.** After 80 open probes had ended, a lone take got an ordinary job while 80 urgent ones waited, in 3 of 34 rounds.

**Cause.** Above 64 offers a leader assumed that they were for takes under way, and did not look at them. But a gateway's requests for offers outlast their takes.

**Fix.** The bound is gone. A take of one tuple compares places first, and reads the tuple only of an offer that is ahead of the best so far.

**Test.** `leader.TestATakeGetsTheOldestUrgentMatchHoweverManyAreOffered`.

**Cost.** While a shard has over 64 offers open, each other take there passes over all of them. That was not timed.
