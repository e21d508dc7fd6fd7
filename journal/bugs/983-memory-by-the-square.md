# 983. Memory grows with the square of the number of files

- **Found by.** The tester of files.
- **How it showed.** 10,000 small files took 1.7 GiB.
- **Cause.** Each file's comparison kept its own copy of the list of plans.
- **Fix.** A comparison keeps the shared list as it was read, and a count of the plans that were added.
- **Test.** `TestMemoryGrowsInStepWithTheFiles`.
- **Cost.** None, but the time still grows faster than the number of files.
