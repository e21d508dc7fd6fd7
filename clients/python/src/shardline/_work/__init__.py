"""`space.work`: a supervisor that holds the claims, and child processes that run the jobs.

| Module | Runs in | Its job |
|---|---|---|
| `run` | the caller's thread | Starts the supervisor's thread, and stops it. |
| `supervisor` | the supervisor | Decides when to claim, start and hand back jobs. |
| `depth` | the supervisor | Says how many jobs to claim ahead. |
| `finisher`, `endings` | the supervisor | Ends claims, alone or in batches. |
| `failures` | the supervisor | Ends failed jobs as the judge decides. |
| `pool` | the supervisor | Starts and watches the children, and says why one died. |
| `nursery` | both threads | Chooses how children are made. |
| `template` | a copy of the program | Forks the children, and kills what they leave. |
| `quiet`, `inheritance` | around a fork | Mend locks, files and random states. |
| `fresh` | both | Runs the function in a new interpreter, when a fork will not do. |
| `procfs` | any | Finds a child's programs, and its deadlock. |
| `bar` | the supervisor | Shows progress. |
| `queue` | both | Passes jobs to the children, and takes unstarted ones back. |
| `reports` | both | Passes results to the supervisor. |
| `child` | a child | Runs the function. |
| `own_calls` | a child | Makes the function's own calls wait for its earlier jobs. |
"""
