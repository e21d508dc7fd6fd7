# 3404. A set that has grown is refused needlessly

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A call that added to its argument and sorted it was refused.
- **Cause.** Any pass through a grown copy refused.
- **Fix.** An argument that has grown takes the child's order. A variable's set may be given to `print`, and without a key to `sorted`, `min` and `max`.
- **Test.** In `copied_programs.py`, "a set argument that grows" and "sorting a set that has grown".
