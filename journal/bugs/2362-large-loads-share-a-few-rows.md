# 2362. A file that shares a few rows with a very large load is loaded

- **How it shows.** After a load of a million rows, a file of the same name with one row from its middle passes three times in four. That job runs twice.
- **Cause.** A command remembers 250,000 of its rows. [The design](../overlapping-loads.md) has the cost of remembering all.
- **What is left.** Either pay that cost, or refuse whenever only a sample could be compared. The second would refuse every frame or pipe after a large one, since those share one name.
