# 3412. Spawned pools draw the same numbers

- **Found by.** A tester of the fixes to Python's functions.
- **How it showed.** Every process of every job's pool drew the same numbers from a global generator.
- **Cause.** Such a process got a copy, and nothing checked it.
- **Fix.** It looks for draws before it sends anything or ends, and reports them in a file. The child then refuses the job.
- **Test.** In `copied_programs.py`, "a generator in a spawned pool".
