# Renewing a machine's unstarted jobs

## Problem

A million slots with jobs of 10 s made 27,000 requests a second, of 3.7 jobs each, and [the servers' main loops were the limit](../speed/where-the-time-goes.md).
An unstarted job had to go back within a second, so that idle workers and urgent jobs did not wait for it. That set [the period](many-slots.md) at 0.7 s, and a quarter of the requests only swapped old jobs for new ones.

## The design

A request for jobs also renews those in stock, and the gateway promises to recall them when they are wanted. [The worker loop](../../docs/internals/worker-loop.md#renewals) has the rules.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What keeps a lost recall harmless? | A renewal lasts 1.9 s, as a job's arrival always has. | Acknowledged recalls. A suspended worker would need the term anyway. |
| Parameters that change | The renewal repeats the jobs' reads, which the gateway's copies answer. | A recall when their bag's version changes. One of a thousand parameters would recall a whole fleet. |
| How does a gateway know? | From the calls that its stock tables already keep at the leaders. A narrow bag now gets a table too. | A new command, or a record in the log. |
| When do others need work? | When the shard has no free job. | When it grants no more ahead. Stocks then drain by themselves, and nobody is idle yet. |
| Urgent jobs | One stock is recalled for each. | All stocks. One urgent job would cost a million slots 45,000 requests. |
| The period | 1.5 s, so that reads stay under 2 s old. | 2.5 s, which a prototype showed to gain no more. |

The swapping is still there for a cluster of version 5, for a loop of one slot, and for claims with a maximum age. It is what becomes of any job that is not renewed.

[The model](../../models/recall.pml) shows why a job is not renewed on a new connection, and why a recall voids the reply that it overtakes. Its first form could not catch the second mistake, since its job was in stock from the start.
A scripted test then found that a leader counted a paused bag's jobs in its reports, so that no pause was recalled.

## What it gains

The planner's own model (`go test -v ./internal/client/supply`) has jobs of 10 s and round trips of 10 ms.

| Slots | Jobs a request, before | After | Jobs returned for each run, before | After |
|--:|--:|--:|--:|--:|
| 16 | 1.0 | 2.0 | 0.73 | 0 |
| 64 | 4.2 | 8.6 | 0.17 | 0 |

Alone, before the servers had rounds, it halved the requests and **saved no time.** That was one run each of 40,000 slots on three busy cores: 562 settles a second against 1,109, and 169 µs a job against 175. Fixed costs rule at that size.

With the rounds, one run of `bench fleet --server-cpus 0-11 --slots 1000000 --warm-up 20s --duration 40s` on 32 quiet cores cost **28 µs a job,** against release 0.5's 72 and a target of 18. It lost 0.001%, and passed its audit.
Each second had 11,800 settles, 1,250 log entries, 1,280 syncs and 5,250 turns. That run was not profiled. A prototype with 9,900 requests a second cost 23 µs, so fewer requests alone will not reach the target.

The run of the same build without renewals is no comparison: the host kept its processors waiting for 500 s, and it lost 62%.

## What it costs

These are whole campaigns with and without renewals, side by side on three busy cores: `bench fleet --slots 8000 --work 45s --longest-job 20s --boot 3s`. All passed their audits.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Last result without renewals, s | 60.8 | 61.1 | 63.0 | 62.8 | 61.8 | 61.7 | 61.2 | 61.8 |
| With them | 61.6 | 60.8 | 63.3 | 61.6 | 61.6 | 61.8 | 61.3 | 61.7 |
| Bill lost without, % | 24.7 | 24.9 | 26.4 | 26.8 | 25.8 | 25.4 | 25.2 | 25.6 |
| With them | 25.7 | 24.5 | 26.8 | 25.2 | 25.6 | 25.4 | 25.3 | 25.5 |

So the end is no longer, within a noise of about a second. Nearly all of that loss is the wait for the last jobs.

The third seed also has `--preempt 30 --noticed 0 --crashed 100 --waves-to 35s --replace-after 2s`. Results that died with their machines were 0.25% of its bill, against 0.08%.
That is about 0.35 s a slot for each death without notice, or 0.01% if those come once an hour. **So renewals do not pay for themselves in servers,** whose cores are a thousandth of a percent of such a bill. They buy room on the loops that a larger fleet or a fault would saturate.

## Left

- A machine of 16 slots still makes a request for every two jobs. Only a longer term would change that, and reads would then be older than 2 s.
- A worker whose pattern matches only jobs that are in others' stocks recalls nothing, while their shard has other free jobs. It waits until those jobs start.
- The recall of a whole fleet's stocks at its campaign's end was not timed at a million slots.
