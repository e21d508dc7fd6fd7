# 3722. A frame is refused for an index or a near namesake that `columns=` leaves out

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** `load` raised `Invalid` for a frame whose unused index could not be converted, or whose unused column `id` could not while `ID` was picked.

**Cause.** The fix of 3119 blanked no index, and kept every column that matched a pick in any case.

**Fix.** Columns and the index's levels are picked as the program picks them, and the rest are blanked.

**Test.** `test_odd_frames.py`.
