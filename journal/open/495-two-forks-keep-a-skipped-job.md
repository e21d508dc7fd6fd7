# 495. Two forks at once can keep a skipped job claimed

- **Found by** the tester of the fix of [485](../bugs/485-job-forked-by-a-thread-is-parked.md), which brought it back. Release 0.2 has it too, for any fork.
- **How it shows.** A loop under `enumerate` skips its last job, in a process with 500,000 lists, while two pools replace their workers. In three runs of four, `until_done` did not end. It did with one pool, a small heap, or no `enumerate`. The case needs luck.
- **Cause.** Not traced. Probably each fork's search of the heap counts the other's references, so the job looks held, and counts as passed on.
- **Attempt.** A lock around the fork's hook passed the case four times of four. But one of ten loops still hung under stress, and a lock there may deadlock a fork, so it was not kept.
- **Why 485's fix stays.** Without it a healthy running job is failed and parked, which is worse.
