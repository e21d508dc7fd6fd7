# 495. Two forks at once could keep a skipped job claimed

- **Found by** the tester of the fix of [485](485-job-forked-by-a-thread-is-parked.md), which brought it back. Release 0.2 has it too, for any fork.
- **How it showed.** A loop under `enumerate` skipped its last job, in a process with 500,000 lists, while two pools replaced their workers. `until_done` then did not end.
- **Cause.** A fork counts the references to the job and to the pair that `enumerate` keeps. While one thread searched the heap it held that pair, so the other counted one reference too many, and took the job for passed on. The client's own look, a lease later, could meet a fork's in the same way.
- **Why its case sometimes passed.** It needed a switch of threads in the middle of a search. With four cases on one core it failed 12 times of 12, and with two on three cores 5 of 8. It passed in all three runs in which no forks overlapped. `concurrent.futures` also has a lock that makes forks take turns, which hides the bug if its threads are imported after the client.
- **First attempt.** A lock around only the fork's hook left one of ten loops hanging under stress. It did not cover the other looks.
- **Fix.** Every look at a job that was left behind holds `neighbours.lock`. A fork lets go of it before it forks, and a child makes a new one. The case then passed 12 times of 12 on one core, each with overlapping forks.
- **Test.** `test_a_fork_does_not_count_another_forks_references_to_a_job` in `test_loops.py`, which fails without the lock.
