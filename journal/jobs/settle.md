# One command that ends many claims

## The problem

A finish was one command, with its own record, claim, outbox message and delivery. A prototype had shown that merging a turn's
finishes adds a tenth, and that batches triple the rate. It never refused a job, though, and a batch must give each job its own refusal.
All 29 commands also shared one struct of 31 fields, which a leader decoded and then encoded again.

## Typed commands

Each command now has a type, encoded as its kind and an array. A leader logs the caller's bytes and appends its decision. The old struct
lives in `command/v1.go`, which translates both ways. Finish, Release and Fail are translated to a Settle of one claim, so the gateway and
the machine have one path in both versions.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a refused group's share cut out? | At the sender, which opens the message and posts what is left | At delivery, by a list of slices to skip. That changes the outbox, its records, Deliver and the search for updates, all for the rare case. |
| How is a cut message encoded? | Uncompressed | Compressed again. Replicas with different builds of the library could then hold different bytes. |
| May all groups share a parcel? | Until a group's tuples have the signature of an earlier group's update | Always. A parcel's tuples are stored before its updates, so two finishes could each have seen the other's tuple. |
| What if the pick has too few jobs for merged finishes, though more are free? | The last requests stay undecided, and the gateway sends them again | Answering "no next job", which a lone finish may do only if none was free. |
| When is a merged request recorded? | At once, and again when it is dealt its job | Only at the end. Two copies of one request in a command would both run, and the second would record `claim_lost`. |
| One answer, or one for each request? | One. The gateway merges only finishes with the same destinations | Partial answers, which the link does not have. |

## Returned jobs

The plan was a rank in the bag's key. Every count, scan, probe, mark, waiter and oldest-match update would then have had to cover two bags, and
one batch could not have taken from both. Instead a returned job is appended as before, and a replicated list of its numbers steers only
the leader's pick. Priorities can still be separate bags, each with its own list. This was decided on paper; the other was not built.

A job goes ahead at most 16 times in a row. Without a bound, one job with many tries holds a lone worker for ever.

## A bag's version

It is the bag's tail and its number of live tuples. Both were already replicated and saved, so a version costs the write path nothing.

## Costs

Three nodes on 12 cores of a machine that other work kept busy, `bench campaign --form reads --workers 6000 --job-length 30ms`, one profile of
4 s on each node. Figures are shares of the servers' samples, since rates on that machine varied by a third.

| Build | `Machine.settle` | All of apply |
|---|--:|--:|
| One take, one claim record and one random secret for each merged request | 7.9% | 15.3% |
| One take and one record for the whole command | 3.9% | 10.0% |

The first build scrambled each request's secret, so that a mistyped claim ID could not name a neighbour's claim. That cost a table insert, a
delete and their cache misses for each job on each replica. Secrets in a batched claim were always consecutive, and the IDs that people
type come from lone claims, so it went. That still let one token's holder derive another's claim, so a gateway now merges the next claims
of one token only, and never detached ones. Workers share a token, so this costs a campaign nothing.

Most claims end within 200 ms, so a heap that held them all would cost more than the walk over all claims that it replaced. Only claims
that outlive two checks enter it.

`BenchmarkJob` in `leader` has the cost of a job to its Packer and its leader alone: 10.6 µs in a command of its own, 1.4 µs among 32 merged
finishes, and 1.8 µs in a batch of 64.

Effects that stay on the job's shard, as in a keyed space, were at first logged uncompressed. Three alternated pairs of
`--form work --keyed --workers 64` cost 22.3, 30.0 and 33.1 µs a job that way, and 24.2, 26.5 and 30.4 µs compressed. That is within the noise.
Compression stays because all effects then have one form.

While a bag held one failed job, every replica looked in the store for a note on each tuple taken. That raised the benchmark's lone
job from 10.6 to 15.1 µs. Each process now remembers where it has put notes, and asks the store only if there are others.

## Wrong guesses

- **That the leader's windows made finishes queue.** At 90,000 jobs/s and a median of 10 ms, a finish waited 0.1 ms for its entry, 2.0 ms for its
  commit and 3.6 ms for its delivery, of which the other shard's commit was 1.8. Windows of 32 entries and 32 deliveries, in place of 8 and 4, cut
  the first to 0.05 ms, and the gap between the delivery and its round trip from 0.8 to 0.6 ms. The run as a whole was no faster, so they stay.
- **That merged finishes would often be left undecided** when their jobs are on disk. With 5 million jobs loaded, none was in 7,710 commands.
- **That the hash of the claim table could derive secrets.** It has a seed for each process, so replicas would have disagreed. Reading it caught this.
