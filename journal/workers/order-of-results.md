# Which slots wait for their results

A script's result waits [a second for a late signal](late-stops.md), and other loops store results in the background. A next job that reads over HTTP can then miss them.
[Announcements](announced-results.md) covered scripts alone ([926](../bugs/926-earlier-results-over-http.md)), held up strangers ([1452](../bugs/1452-strangers-wait-for-results.md)), and idled every script while a node was down ([1820](../bugs/1820-scripts-idle-while-a-node-is-down.md)).

## The rule

Only a campaign's only slot has an order that a program can rely on. Beside a second slot, a job cannot know which others have run. So a lone slot stores first, and all others go on at once. A loop of several slots knows that it is not alone. A loop of one asks, with `count` and then `held`.

- **It forgets its company whenever it holds no claim.** Two campaigns always have such a moment between them, so a worker that outlives a fleet is ordered again.
- **It asks only when waiting costs it something.** A question on a keyed bag goes to every shard, and 6,000 workers that are short of jobs would otherwise ask for each job.
- **Futures are exempt.** Their calls have never had an order.
- **A worker of 0.5** gets an empty answer to its announcement, and a node of 0.5 gets no receipt. Both make that worker store first. A node that finds 0.5's mark in its folder waits four seconds before it serves, since its last process has promised that.

## Options

| Option | Outcome |
|---|---|
| Every slot stores first | Argued from the review's numbers. Scripts of 10 s idle for 9% of their time. |
| The leader says with each grant whether others hold jobs | Argued only. It is free and always fresh, but speaks for one shard. Eight workers on a keyed bag of 64 shards would seldom meet, and would idle. It would also wait for a cluster version. |
| `count` alone | Argued only. A worker that is killed and started again takes its own old claim for company, for the whole campaign. |
| `count`, then `held` and its `gone` | Built first. `gone` needs an answer from every node, so with a node down a dead worker was company. The simulation met that in 94 of 200 seeds. |
| The same, where only a connected worker counts | Chosen. It holds in 400 seeds. `held` sorts a shard's claims, so it is left out above 64. |
| Go on after a job that wrote nothing | Argued only. `count` and `held` still show its claim. |

What remains is a worker whose machine has vanished without closing its connection. It is company until its node notices.

## Numbers

These are jobs a second from start to exit, with three nodes and the workers on four cores of a machine whose load was 60. Each is one run, and the jobs are empty. The children are in bash.

| | 0.5 | Now |
|---|--:|--:|
| One slot of scripts, 6 jobs | 5.6 | 1.0 |
| One worker with eight slots of scripts, 800 jobs | 324 | 388 |
| Eight workers of scripts | 317 | 348 |
| The same on a keyed bag | 315 | 312 |
| One persistent child | 8,400 | 1,100 |
| The same with `--ahead` | 9,400 | 10,400 |
| Four workers with a child each, 40,000 jobs | 37,100 | 34,100 |
| The same on a keyed bag | 20,100 | 17,500 |

Each of those four workers stores first for its first 100 ms, which is about a tenth of that run.
