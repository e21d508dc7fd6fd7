# 2462. A take that is undone brings its job back without its save

- **How it showed.** A take deleted its job's save. If nobody received the take, the tuple was put back, and the job started from the beginning.
- **Fix.** A job with a save is never taken, by the rule that [members of groups](../jobs/members-are-never-taken.md) already had. Keeping the save would have meant keeping it for as long as the take can be undone, which is a day.
- **Test.** `TestAJobWithASaveIsNeverTaken`.
