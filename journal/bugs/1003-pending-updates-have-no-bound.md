# 1003. Pending updates have no bound

- **Found by.** The tester of wide bags.
- **How it showed.** 2,000 sets of 200 KB took nodes of 256 MiB to 3 GiB, and cost them their leaders.
- **Cause.** Nothing counted a pending update, at its gateway or at its home, and every checkpoint saved the whole queue.
- **Fix.** A home logs no further update for a queue once 4 MiB are pending, unless it has the match itself. A finish stands by once its sender has 1 MiB of running messages in its space. An update that can create its tuple counts in its gateway's backlog, and after a second among the stalled writes.
- **Test.** `TestPendingUpdatesHaveABoundThatHoldsUpNoOthers`.
- **Cost.** The queue is still saved in one record, which the bound keeps small.
