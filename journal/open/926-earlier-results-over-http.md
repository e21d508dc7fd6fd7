# 926. A job misses its slot's earlier results

- **Found by.** A reading of the manual's history, and the testers of worker loops and of values.
- **Fixed.** A child's `--read` missed them, since only held results were looked at. Now any result that feeds a read makes its slot wait and read again, and ends queuing. Calls on another of the worker's spaces ask that space's loop.
  Calls on values wait before a listing, and before they report that a value is missing. `TestAJobSeesItsSlotsEarlierJobsHoweverItReads`, `TestPersistentChildren` and `test_a_job_gets_the_value_of_its_slots_last_job` show that.
- **Over HTTP.** Such a script asks no gate, and missed the results that waited out their grace. Nothing tells a worker that a script will read, so a slot now stores its result first, as in 0.3, unless it has `--ahead`.
  The "ungated" and "in each slot" parts of `TestSignalGrace` show that. Persistent children and the libraries' loops still work ahead by default, and need an explicit 0 to read their results over HTTP.
- **Cost.** A second of its slot for [each script](../late-stops.md#who-waits). The worker names `--ahead` once a slot has waited 30 s longer than it has run. With that flag, a job that writes what the next one reads costs two round trips.

| Attempt | Outcome |
|---|---|
| Have a slot wait out the grace unless `--ahead` is given, by one line in `defersInBackground` | Built, and the case passes. Eight slots fell from 21 to 6 jobs of 250 ms a second, and from over 500 quick ones to 7. It was first rejected for that, and then chosen, since a default must be right. |
| Store results at once where a witness saw no signal | Argued only. It brings back [386](../bugs/386-quick-script-stopped-by-its-id.md), which loses results. |
| Send a provisional finish, for which matching requests wait at the shard | Not built, for lack of time. It is the only way known that keeps both the speed and the promise, and needs a new protocol and its model. |
| Give jobs an HTTP address of the gate, or a proxy variable | Argued only. Scripts name a node's own address, as the manual does, and many clients ignore proxies. |
| Catch a job's `connect` with seccomp | Argued only. That forbids setuid programs, and misses a container daemon's connections. |
