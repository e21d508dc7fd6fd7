# 3741. In Python's `jobs`, a call that waits past the maximum age costs a try

- **Found by** the developer who fixed [3602](../bugs/3602-call-near-the-time-limit.md), in looking for the same mistake elsewhere.
- **How it shows.** A loop has `max_age`, and a job's call or last save waits for a slow or stopped shard that is not the job's own. The claim reaches its age, and its shard counts a try. `work` does not have this.
- **Cause.** `jobs` cannot stop the user's code, so it leaves the age to the shard.
- **Why it is open.** The link's thread could follow the open calls shortly before that age, and release the claim if one is late. But a claim does not age while its shard has no leader, and no reply says how much of its age is left. After a whole outage, that release would take a sound claim from a running job, whose finish would then raise `ClaimLost`. This was reasoned, not built.
- **A way on.** A renewal's answer has since come to say how much of the age is left ([3761](../bugs/3761-state-dropped-after-an-outage.md)). Python does not use that yet.
- **Case.** `bugs/reported/left/3741_jobs_pays_for_a_wait_at_its_maximum_age.py`.
