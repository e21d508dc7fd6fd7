# 40. A crash just after an `out` started its delay again

**Found by** a reading of the journal and the manual's history. The manual admitted it.

**How it showed.** An overdue tuple with a delay of 6 s appeared 6 s after the restart, six times in six.

**Cause.** A new timer has no time until the leader's next `Promote`, up to 20 ms after the write had been answered.

**Options.**

- Keep the entry's stamp in the timer, and credit the time since. Stamps fall behind the calendar when a machine sleeps or its clock is set, and a tuple would then come early.
- Log a `Promote` in the same entry. The leader would have to open every finish's compressed effects to know when.

**Fix.** While a shard has an unstarted timer, the answers to its `out`s, finishes and deliveries wait for a `Promote`, which is logged at once (`leader/timer_starts.go`). That covers a retry at the next leader too.
In a disk's last 32 MiB that `Promote` [moves nothing](391-delays-stop-on-a-full-disk.md).

**Test.** `leader.TestADelayHasStartedOnceItsWriteIsAnswered`.

**Cost.** A write with a delay takes a second round of consensus, as do other writes that its shard applies meanwhile. Shards without new timers test one flag. No new format.
