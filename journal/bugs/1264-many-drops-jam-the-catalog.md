# 1264. Many drops jam the catalog

- **Found by.** The tester who checks records of requests.
- **How it showed.** After 300 drops at once on slow disks, no `drop`, `empty` or `pause` was answered.
- **Cause.** Each drop has a log entry to itself. An ask ends after 5 s, and its repeat was queued beside it, so the queue grew and every answer came too late.
- **Fix.** A repeat takes its queued copy's place, the drop of a retired ID shares an entry, and other changes pass the queued drops after each one.
- **Test.** `TestManyDropsAllEndAndHoldUpNoOtherChange`.
