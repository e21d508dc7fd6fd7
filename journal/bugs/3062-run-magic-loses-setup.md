# 3062. After `%run`, or under cProfile, jobs miss what `setup` assigns

- **Found by.** A tester of Python's functions.
- **How it showed.** Jobs saw the placeholder, and the user's modules were empty.
- **Cause.** Those functions' globals call themselves `__main__` but are not that module's, so each parcel had its own copy of them.
- **Fix.** A namespace that no module holds gets a name from its identity, and counts as one of the program's modules.
- **Test.** `test_generated_programs.py`, with the hosts `%run`, `profiler` and `path`.
