# 3403. A copied set is slow

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** Popping 10,000 members took seconds, and `small.isdisjoint(BIG)` 40 ms.
- **Cause.** Each pass filtered the whole order, and CPython's quick `isdisjoint` needs an exact set.
- **Fix.** Partly fixed. A copy notes when it may have grown, and `pop` keeps its position. `small.isdisjoint(BIG)` still goes through `BIG`, unlike `BIG.isdisjoint(small)`.
- **Test.** In `copied_programs.py`, "popping a set".
