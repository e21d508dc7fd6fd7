# 3408. The log has another copy of a filter

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** A job changed its filter, and the lines kept the old value.
- **Cause.** The settings and the function each had a copy.
- **Fix.** A parcel that holds any changeable part of a filter, a formatter or the record factory takes that whole hook along, and its copy takes the other's place. The first fix knew only a filter that was itself a variable, and missed bound methods, closures and shared tables. An executor also sends the settings again once the program has changed a hook or a variable that it reads, since later calls had kept the first state.
- **Cost.** A program with hooks of its own digests them at each `submit`.
- **Test.** In `copied_programs.py`, "a log filter that a job changes", the five that end "whose state a job changes", and "a log filter that the program changes between calls".
