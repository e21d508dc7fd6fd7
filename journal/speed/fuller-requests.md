# Fuller requests in an overload

## The problem

Once the servers were behind, [a job got dearer](small-servers.md#what-is-left), so an overload fed itself. A patched worker counted each request by its cause. Three nodes shared one core, without TLS, and the fleet had three others:

```sh
shardline bench fleet --server-cpus 4 --tls=false --slots 300000 --job-length 12.7s --longest-job 20s --duration 32s --stock 2000000
```

| Cause | A second, at the worst | Why |
|---|--:|---|
| Reads that were too old on arrival, or in stock | 9,400 and 2,700 | [Bug 3165](../bugs/3165-a-read-for-each-job.md) |
| Finishes for another shard than the loop's | 2,900 | Nearly every loop gave up on an ask after 2 s, and its claim went to any shard. |
| Finishes without an ask | 2,300 | They waited for twice a latency that was out of date. |
| Claims | 1,400 | A slow claim counted as a dry bag, and a dry loop claims again at each doubling of its idle slots. |
| Jobs that went back unstarted | 1,800 | Their term ended before their renewal came. |
| Asks | 3,700, against 2,100 at the period | Replies of 0.6 s cut the period from 1.5 to 0.7 s. |

Slots idled besides, since a loop asked for at most a second's jobs ahead, however long its replies took.

## The design

A loop of several slots has one request under way, and nothing that a slow reply causes needs another. [The worker loop](../../docs/internals/worker-loop.md#working-ahead) has the rules.
This is no admission: the servers refuse and hold back nothing new. The loops' own waits bound the requests, at one for each loop and round trip.
