# 1010. A vanished worker's job is kept from polling workers

- **Found by.** A review of the manual's caveats, and a reading of the journal.
- **How it showed.** A worker that called `try_claim` each second got the last job after 239 s, and a blocked one after 19 s.
- **Cause.** Only a blocked taker ended the sparing of a silent worker's claim. `try_claim` stops at a probe that finds nothing.
- **Fix.** That probe now says that it is for jobs. If it finds none, its gateway sends `Starved` to the pattern's shards, at most once a second.
- **Test.** `sim.TestAPollingWorkerGetsASilentWorkersJob`.
- **Not chosen.** Doing so for every `rdp` would also serve the Python library of 0.4. But a monitor's read would then take jobs from workers behind a cut link.
