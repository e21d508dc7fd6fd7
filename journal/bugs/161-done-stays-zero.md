# 161. After a campaign whose jobs began with an ID, later ones showed 0 done

- **Found by** the tester of a shard's state.
- **How it showed.** After 80,000 such jobs in one space, a bag of another space with 600 finished jobs showed 0 done, and had no job lengths.
- **Cause.** A shard counted finished jobs in the first 1,024 bags that it ever saw, and timed them in the first 256. Each job that begins with an ID has a bag of its own.
- **Fix.** From version 3 on, a new bag always gets a place. When all are taken, a quarter are freed: the lowest counts of the most crowded families, a family being one space's bags of the same types.
  Going by counts alone would let jobs with IDs push out a campaign that has just begun. A space that has lost a count is noted, so that its past is "unknown" and never "none". Job lengths make room in the same way.
- **Test.** `TestJobsThatBeginWithAnIDLeaveRoomToCountLaterCampaigns` in `machine`.
- **Cost.** A sort of 1,024 bags for every 256 finished jobs that begin with an ID. The ledger lists the spaces that have lost a count. Jobs that were not counted before the upgrade stay uncounted.
