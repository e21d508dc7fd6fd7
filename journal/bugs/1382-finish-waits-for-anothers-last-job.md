# 1382. Plain finishes wait for another job's group

- **Found by.** The tester of a record of requests under faults. The fix of bug 1162 brought it.
- **How it showed.** Finishes with no effects waited on a healthy shard, while the shard of some other job's last job was down.
- **Cause.** A gateway cannot tell members from other jobs, and merges their finishes. The leader had the whole command stand by.
- **Fix.** A merged command that must wait for anything but the shards of its effects is answered as undecided at once, so the gateway sends its requests one by one. That covers waits for pending updates too.
- **Test.** `TestAFinishDoesNotWaitForTheLastJobOfAnother`.
