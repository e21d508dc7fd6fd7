# 2320. A child repeats a write that it cannot see

- **Found by** a tester who wrote programs without sight of the design.
- **How it shows.** A script inserts a row into a database above its guard, and each child inserts it again. A function that is called there and opens an `SDWriter` empties the program's file. In 0.5 no child ran the script.
- **Cause.** Python reports no write by native code or by another program, and an append looks like the opening of a log.
- **Tried.** The fix of 2321 refuses the usual plain statements. Running the script only if its function cannot be copied would end most of the rest, but would lose what the script sets in libraries.
- **Case.** `bugs/cases/2320_child_repeats_an_unseen_write.py`.
