# 259. `top` is refused for large, worse tuples with the other kind of score

**Found by** the tester of the fixes of reads and moves.

**How it showed.** The best five had whole scores and were small, but five worse floats of 1 MB got the request `too_large`.

**Cause.** Clients ask for each kind's best separately, and one refusal ended the whole.

**Fix.** After `too_large`, the client finds by halving how many of that kind fit, and refuses only if the answer has room after the last of those. So an answer that needs all that fit, and is within one tuple of the limit, may still be refused although the next is not among the best.

**Test.** `ranking.TestLargeTuplesOfOneKindAreRefusedOnlyIfTheAnswerNeedsThem` and Python's `test_top_is_not_refused_for_large_worse_scores_of_the_other_kind`.

**Cost.** A search that is too large is repeated up to 16 times.
