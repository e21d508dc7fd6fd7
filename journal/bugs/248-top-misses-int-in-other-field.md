# 248. `top` left out the best result if another field had 0 for 0.0 and a bound, or text in some row

**Found by** the tester of the fixes of workers.

**How it showed.** `top '("pose", ?float, ?float<2)' --by 1 --lowest` gave -7.5, although `("pose", -8.5, 0)` was there.

**Cause.** Ranges were not loosened, and one foreign tuple made the search fall back to the strict pattern.

**Fix.** Every other `?float` is left open. If that lets a foreign tuple in, the search splits that field into floats and ints. Go and Python do the same.

**Tests.** `topPointsOutTheOtherKindOfNumber`, which accepted the wrong answer and now wants the exact one, and Python's `test_top_never_leaves_out_a_better_score_of_the_other_kind`.

**Cost.** Two more searches for each split. A range in another float field now starts with an open search.
