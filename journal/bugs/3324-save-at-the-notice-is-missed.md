# 3324. A Go job's save at the notice could count as made before it

- **Found by** a tester of the Go library.
- **How it showed.** With 1,000 slots, hundreds of runs that had saved at `Notice` were kept for their whole grace, and a few lost a try.
- **Cause.** The saves listened to a child of the context that wakes the handlers, and that is closed after it.
- **Fix.** They listen to the same context, and the child is gone.
- **Test.** `test.TestEveryJobThatSavesAtItsNoticeGoesBackAtOnce`.
