# 258. Each scan that was left unfinished stalls a large move for 20 s

**Found by** the tester of the fixes of reads and moves.

**How it showed.** After four runs of `export | head`, a move of 300,000 jobs took 81 s instead of 0.3 s.

**Cause.** The views of bug 27's fix outlive their readers. A move waited for them as for live ones, and began its wait anew for each.

**Fix.** When views fill their memory, a move drops those that have not been read for 3 s, before any live one that is not far larger. Each view counts all the time that moves have waited, so their 20 s run out together. A move whose pattern overlaps no view's does not wait.

**Test.** `leader.TestAMovesWaitDoesNotGrowWithTheNumberOfScans`.

**Cost.** A reader that pauses for over 3 s, while more than the views' memory is moved, gets `scan_lost`. A reader that has just gone can still hold such a move up for 3 s.
