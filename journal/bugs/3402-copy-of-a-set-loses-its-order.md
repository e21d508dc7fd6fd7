# 3402. A job's copy of a set has another order

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A deep copy of a model paired its weights with other features.
- **Cause.** `copy` and `deepcopy` gave plain sets.
- **Fix.** They give ordered copies. Python itself may reorder a set as it copies it, so the program sends its hashes, from which a child [works that out](../python/copied-sets.md). The first fix sent the orders of two copies, and missed a copy of a copy, or of a set that had shrunk. `set(x)`, operators and pickles still make plain sets.
- **Test.** In `copied_programs.py`, "copies of sets" and "copies of copies of sets".
