# 453. A worker that was told to move was called dead, and lost its running jobs

- **Found by** a tester, with workers that have a spare slot on a keyed bag. Release 0.2 has it too.
- **How it showed.** With five nodes split two and three for 25 s, 7 to 10 of 20 running jobs lost their claims. With two of five machines gone and a lease of 1 s, 2 to 4 of 20 ran again.
- **Cause.** The idle slot's request got a `move`, and the library hung up. Its node reported the worker gone, which leaves a claim one lease. Dialling dead nodes, or staying beyond the partition, took longer.
- **Fix.** A node that has sent a `move` takes a hang-up in the next 3 s for that move, and just stops reporting the claims. They then last six leases, as if the node had been lost.
  Both cases now lose none. Libraries of 0.2 gain this too, and no format changes.
- **Test.** `gateway.TestAWorkerThatHangsUpWhenToldToMoveIsNotCalledDead`.
- **Cost.** The job of a worker that dies within 3 s of a `move` comes back after six leases, and not one. In an outage that can be any worker with a request for a silent shard.
  A worker that stays cut off from its job's shard for over six leases still loses the job, as the guarantees say.
- **Rejected, by reading.** Keeping the old connection open would leave its requests running there, and needs both libraries. Withholding the `move` would leave a take blocked beside a match.
  Reporting the claims as moved fails for a worker that has failed over before, since the leader still has its earlier node's word that it is dead.
