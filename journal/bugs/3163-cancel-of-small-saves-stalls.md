# 3163. Cancelling many jobs with small states stalls other spaces

- **Found by.** The tester of release 0.6 at its limits.
- **How it showed.** Other requests waited for 0.5 to 1.8 s, mostly with elections.
- **Cause.** A batch was bounded by the count and bytes of its tuples, but each note and save is read and freed in the same turn.
- **Fix.** A leader's pick has a budget for notes (`machine/note_load.go`): 512 jobs that have been tried, or 8,192 untried members. It goes by the counts of the bag's bucket, so it reads no note and needs no version. The longest other request then took 0.01 s.
- **Test.** `leader.TestABatchIsChargedForItsNotes`.
- **Rejected.** Cutting the pick as it is applied, as a move's luggage is. Every step would pick 65,536 tuples and read their notes, to use 512.
- **Cost.** Such bags take more round trips to cancel, move, requeue or drain.
