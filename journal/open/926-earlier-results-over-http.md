# 926. A job misses its slot's earlier results

- **Found by.** A reading of the manual's history, and the testers of worker loops and of values.
- **Fixed.** A child's `--read` missed them, since only held results were looked at. Now any result that feeds a read makes its slot wait and read again, and ends queuing. Calls on another of the worker's spaces ask that space's loop.
  Calls on values wait before a listing, and before they report that a value is missing. `TestAJobSeesItsSlotsEarlierJobsHoweverItReads`, `TestPersistentChildren` and `test_a_job_gets_the_value_of_its_slots_last_job` show that.
- **Cost.** Two round trips for each job that writes what the next one reads.
- **Open.** A script that reads over HTTP asks no gate, and still misses the results of the last second unless its worker has `--ahead 0`.

| Attempt | Outcome |
|---|---|
| Have a slot wait out the grace unless `--ahead` is given, by one line in `defersInBackground` | Built, and the case passes. Eight slots fell from 21 to 6 jobs of 250 ms a second, and from over 500 quick ones to 7. It was not kept, since every short script would pay that. |
| Store results at once where a witness saw no signal | Argued only. It brings back [386](../bugs/386-quick-script-stopped-by-its-id.md), which loses results. |
| Send a provisional finish, for which matching requests wait at the shard | Not built, for lack of time. It is the only way known that keeps both the speed and the promise, and needs a new protocol and its model. |
