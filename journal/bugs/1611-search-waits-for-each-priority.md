# 1611. A search waits for the disk once for each priority

- **Found by.** A trace of the fault check. It is one cause of bug 171.
- **How it showed.** After a restart, a count or a move's "none" took one to three seconds on a single shard. Over HTTP, each try began again.
- **Cause.** If a space has any bag that is only on disk, a search must ask the disk about each bag that is not in memory, even an empty one. It asked about the ten priorities one after another, and each answer waited for a turn of the loop.
- **Fix.** The first wait reads the records of all lower priorities too (`store/lower_bags.go`).
- **Cost.** A search that ends at a high priority may have made up to nine needless reads off the loop. That was not timed. Bags without priorities pay nothing.
- **Tests.** `store/lower_bags_test.go`. The count of waits fell from ten to one.
