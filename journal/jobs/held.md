# Who holds what

`status` could say that 6,000 jobs were claimed, but not which had hung, or where. `held` had to name each claim's host, process, age and tries, take a job back, and
feed `status` with workers and job lengths. The main job could get no slower, and a shard may hold a million claims.

## Where host and process live

Only the last design was built. The others were rejected on paper, so their costs are estimates.

| Design | Why not |
|---|---|
| In each claim's command | About 30 bytes a job in every log, for something that is rarely read. |
| In a gateway's reports on claims | Those leave out claims under 250 ms old and all detached ones, so a fast campaign would have no names. With long jobs they would repeat 6,000 names four times a second. |
| A gateway introduces each client to each shard once | Every new leader must be told again, 6,000 workers on 64 shards are 384,000 entries, and leader and gateway must agree on when one is forgotten. |
| Each gateway keeps a call waiting at each shard, for the leader's questions | It keeps idle streams pinging, and a large cluster has tens of thousands. |
| **The gateway that shows a list asks the other gateways** | Chosen. It costs nothing until someone looks, and leaders play no part. A worker that moves keeps its client ID, so it is found wherever it is. |

The log already had all that a claim needs: its entry's stamp, and its request's client. A claim now keeps both, in 16 bytes of memory, and so do checkpoints.
The same question to the other gateways counts blocked workers, which the dashboard used to give as "or more".

## Listing a million claims

Claims are in a hash table, and in a list for each bag whose gaps are filled from its end. Paging through that list backwards misses nothing but repeats claims, and
neither order is the same on the next leader. A list in order of age would cost each job two cache misses. So the first page copies one pointer for each run of claims,
another goroutine sorts them, and later pages read the result. The order is the stamp and then a hash of the secret. The secret itself would be simpler, but the cursor would hand it to a read-only token.

One mistake was found by reading: a claim from before cluster version 2 had a stamp on replicas that had not restarted, and none on the others, so their orders differed. Such claims now have none anywhere.

Three nodes with `--memory 3GiB` on one machine whose load was 80 to 110 on 32 cores, through Go, one run each. The bystander counts the same bag every millisecond through another node.

| Claims | List all | Find one by its number | `bags` | Take all back | Bystander's slowest: idle, listing, taking back |
|---|--:|--:|--:|--:|--:|
| 10 | 1.6 ms | 1.1 ms | 2.3 ms | 1.5 ms | 2, 1, 1 ms |
| 6,000 | 21 ms | 1.5 ms | 2.4 ms | 26 ms | 4, 5, 3 ms |
| 6,000, keyed over 64 shards | 48 ms | 1.5 ms | 4.1 ms | 121 ms | 6, 6, 5 ms |
| 990,000 on one shard, claimed in batches | 2.8 s | 48 ms | 2.2 ms | 5.3 s | 87, 156, 37 ms |
| 990,000 on one shard, claimed singly | 4.0 s | 74 ms | 3.4 ms | 13.8 s | 19, 35, 1,864 ms |
| The same again, under a profiler | 2.8 s | 51 ms | 3.1 ms | 4.5 s | 76, 15, 30 ms |

The stall of 1.9 s is not explained. All three nodes lost contact with each other then, and it did not come back in the second run. That run's profile shows a cost that is older than `held`:
a gateway with a million claims walks them all four times a second, which took a fifth of a core.

A pattern that spans bags looks at every bag that has a claim in one turn, as `count` does. A million claims in a million bags were not timed.

## Taking back

It is a settle of the listed claims, so it runs once, and a repeat cannot hit the job's next worker. Taking back by pattern on the server would have had that fault.
A token that may write gets the claims' IDs. That gives it no new power over results, since it could take a job back, claim it and finish it.

The first version used the ending for unstarted jobs. A test then showed that Python's `for job in space.jobs(…): with job:` died of `ClaimLost`, so that taking a job back killed its worker.
Swallowing every `ClaimLost` there would break programs that catch it to learn that a job did not count. So a take-back has its own ending, replicas remember the last ones without saving them, and the refusal says which it was.

## Workers and lengths

A shard cannot tell a started job from one that is held ahead, and telling it would cost a message a job. So workers are distinct clients, not claims, and a length runs from claim to finish.
That overstates jobs of a few milliseconds in a loop that works ahead, by the time that they wait there. The floor of 3 s for an overdue job is above that wait, and above an election.
Every replica counts lengths, because a new leader of a campaign with hour-long jobs would otherwise know nothing for an hour.

## The cost to the main job

`bench campaign --workers 6000 --job-length 48ms --form reads --duration 8s`, built without a profile, with and without these changes, seven runs each in turn on the same busy machine:

| | Server CPU for each job, median | Range |
|---|--:|--:|
| Before | 59.9 µs | 53.3 to 63.7 |
| After | 61.6 µs | 57.8 to 63.4 |

The runs cannot tell the two apart, nor rule out 3%. `BenchmarkJob` of the leader makes the same number of allocations, with 11 to 15 more bytes a job in batches. Two slices in every answer had cost a lone finish 64 bytes more, so they went behind one pointer.
