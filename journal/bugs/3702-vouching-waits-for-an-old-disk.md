# 3702. After a power cut, `status` kept asking for a vouch that could not help

- **Found by** the simulation, on 1 of 200 fresh seeds of `TestLoopsThatWorkAhead`.
- **How it showed.** Of five replicas, one disk was empty and one was known to be out of date. After a power cut the operator vouched for the other three again and again, as `status` said, and their shard stayed without a leader.
- **Cause.** The old disk had the longest log. Since [3380](3380-vouching-discards-answers.md) that sets the others' floor, and such a disk can neither lead nor be vouched for. The way out is to stop it and vouch again, but only the journal said so.
- **Fix.** `status` and the manual now say so. The simulation's operator follows that advice once vouching has twice been in vain. The wait stays, since the operator's word may be mistaken.
- **Test.** Seed 3130 failed without the fix and passed with it, until the core next changes. The simulation counts such cases as "old disks stopped for a vouch".
