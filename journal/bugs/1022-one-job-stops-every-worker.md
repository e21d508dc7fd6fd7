# 1022. One job stops every persistent worker

- **Found by.** A reading of other systems' bug reports, and the tester of worker loops.
- **How it showed.** A bare NaN, or a crash with input unread, ended worker after worker, and the job was never parked.
- **Cause.** An unreadable answer aborted the worker, and unread input always meant that the job had not started.
- **Fix.** After `ready`, an unreadable answer is a crash. If a child goes with input unread, the same claims run once on a new child, and what happens there is their doing. 1130 and 1131 narrow both rules.
- **Test.** `TestPersistentChildren`, `TestWorkInBatches` and `TestACampaignEndsAlikeHoweverItIsRun`.
- **Cost.** Such a crash takes two starts of a child.
