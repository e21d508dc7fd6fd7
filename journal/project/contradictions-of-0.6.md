# Where the manual of 0.6 contradicted itself

Two readers who wrote none of the code listed the manual's promises, and 40 places where it disagreed with itself or seemed to. Each was compared with today's pages, and with the code where the pages did not settle it. Nothing was run for this.

## Settled by a fix, so the stronger promise holds

| Contradiction | Fix |
|---|---|
| A wide bag's claims waited for its home if it had a rate. | 3145 |
| A `cancel` could leave jobs. | 1424 |
| A timer decided whether a write survived. | 3130 |
| A job started over in three cases. | 3000 and 3001, but for a recovery |
| A first run's saves were refused while its copy ran. | 3003 |
| A frozen worker's maximum age cost a loss. | 3322, which states its cost |
| Rates and required tags were not among the settings that never undo a later one. | The code covered them already. |

## Settled by mending the page that said too much

The product cannot keep the stronger reading of these, or it was never meant.

| The page said | It now says |
|---|---|
| Guarantees lists every exception. | It lists all but the open bugs, and names the clones of a disk. |
| A setting that times out may take effect, though `timeout` means that nothing changed. | Such a setting ends with `outcome_unknown`, as the code has it. |
| A clock shifts only a delay. | Also a timed pause. |
| A space just past its quota starts no job. | Growing saves are refused at the quota, and claims a quarter over. States count towards the size. |
| Drains work throughout on a full disk. | Under continuous backups they free room only after one. |
| A lost site costs one interval. | If the store's files are sound, which is 3094's remainder. |
| A cap deletes saves, and never drops a job. | Only after a move into a capped bag. |
| A rate allows at most so many in a second. | The bound is over 10 s. |
| A short claim gets a free match, and other shards never block a take. | A claim also waits for a pause, a rate, a tag or a quota. |
| No outage costs a try. | No failure of servers does. A worker that stays cut off counts as dead. |
| A backup needs only the shards. | Also the catalog. |
| Every write takes an `id`, for good. | Not `set_bag`, and only until it is acknowledged. |
| An updated bag stays narrow. | It does not widen by itself. |
| A stop lasts 12 s, and SIGKILL comes after 2 s. | The 12 s start again with each part of a state, and a job that saves gets 10 s. |
| A job's values appear only if it finishes. | Or with a save. |
| A job is tried five times. | It is parked after five failures that count. |
| `load` needs no memory for a large file, never guesses, and is always safe to repeat. | Each has its condition. |
| An export loads back alike, and no row comes twice from a bucket. | Rows that look like a header need another format, and a whole part can come again (3100). |
| A function sees all that the program had, and a child repeats no statement. | With the exceptions that the same page lists. |
| Every `wait` ends by a loop's rules. | The differences of the libraries and of HTTP are named. |
| Held jobs still run under a new tag. | Started ones do. |

Smaller ones concerned `shadowed`, `--trust-local-users`, `--notice-signal`, and the changelog's line on one full disk.

**One was a new mistake.** The guide to upgrading told users to add `space_id` to an HTTP `cancel` before the first new node, but nodes of 0.6 refuse that key. It now advises the cursor, which both releases accept.

## Left as they are

- Workers' requests do not fail in a rolling restart, while waiting HTTP requests get 503. Those are different callers.
- A claim from another process can save in Python and not in Go, and `sys.exit(0)` is free in `with job:` but not in a child. Each page is right about its own interface.
- A light user's wait against 1831, and exit code 2 against 2344, are those bugs.
- A job that is "never parked" needs new bytes in each save, which Guarantees says and the changelog of 0.6 shortens.
