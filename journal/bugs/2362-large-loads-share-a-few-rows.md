# 2362. A file that shares a few rows with a very large load is loaded

- **How it shows.** After a load of a million rows, a file of the same name with one row from its middle passes three times in four. That job runs twice.
- **Cause.** A command remembers 250,000 of its rows. [The design](../files/overlapping-loads.md) has the cost of remembering all.
- **Fix.** Every row is remembered, which also replaces the special case of [2360](2360-large-slices-share-an-end.md).
- **Test.** `TestEveryRowOfALargeLoadIsRemembered`.
