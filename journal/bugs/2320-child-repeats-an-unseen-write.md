# 2320. A child repeats a write that it cannot see

- **Found by** a tester who wrote programs without sight of the design.
- **How it shows.** A script inserts a row into a database above its guard, and each child inserts it again. A function that is called there and opens an `SDWriter` empties the program's file. In 0.5 no child ran the script.
- **Cause.** Python reports no write by native code or by another program, and an append looks like the opening of a log.
- **Fix.** [A child runs no statement that the program has run,](../python/nothing-runs-twice.md) in the script or in a module.
- **Test.** `test_no_child_repeats_a_write_from_the_top_of_the_program`.
