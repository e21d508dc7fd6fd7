# 3402. A job's copy of a set has another order

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A deep copy of a model paired its weights with other features.
- **Cause.** `copy` and `deepcopy` gave plain sets.
- **Fix.** They give ordered copies. Python itself may reorder a set as it copies it, so the program sends the orders that its own copies have. `set(x)`, operators and pickles still make plain sets.
- **Test.** In `copied_programs.py`, "copies of sets".
