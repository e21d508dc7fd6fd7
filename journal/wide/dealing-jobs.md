# Dealing out a home's jobs

## The problem

A campaign is loaded before its workers come, and a bag widens only at a million tuples. So [its home gets most claims, saves and finishes](../speed/where-the-time-goes.md), and breaks first.

**That is not cured.** [A patch](dealing-jobs.patch) on 99a0a51f moves the waiting jobs, and passes its tests. It was **not adopted,** since it weakens a guarantee and has shown no gain yet.

## Options

| Option | Verdict |
|---|---|
| Widen at 50,000 tuples | It needs no new protocol. But nothing tells jobs from a table or a queue while they are loaded, so every such bag would lose its order and its quick look-ups. Not built. |
| Keep a job's claim on another shard than the job | No reader could tell. But a claim's ID, its recorded outcome and its gateway's reports all name the shard that granted it. Not built. |
| **Deal the waiting jobs out once 5,000 are claimed** | The patch. The home opens a part on each node, and posts a batch to each in turn, so every shard keeps its jobs in order. Ordered, paused and small bags are left alone, and so are jobs with notes. |

Two rules cover a batch in the outbox: the home tells no probe or wait that it has no match, and it does not order that part to drain. The patch has a Spin model of them with four broken variants, a campaign for the simulation that passed 60 seeds, and three planted bugs, of which one was run.
The fault check does not reach it.

## What it costs

`cancel`, `move`, `scan`, `export`, `count`, `top` and `watch` visit each shard once, and rely on stored tuples never moving. They can miss a dealt job or see it twice, as if it had been claimed and handed back.
The patch makes that rare, by dealing nothing for 30 s after a walk. To make it exact, each of those calls must learn from the home that jobs have moved since it began, and start again.

## Measurements

Three nodes shared one machine of 32 cores, where the home was not the limit. Each figure is the median and range of three runs, and all passed their audits. "After" is an earlier form that dealt to 64 shards, and has [the changes to second copies](../jobs/second-copies.md#the-last-twenty-jobs) too.

| Run | | Before | After |
|---|---|--:|--:|
| `--slots 200000 --job-length 3s --longest-job 14s --work 20s --stock 5000000 --duration 60s --boot 3s --slow 0.5 --hung 0.5 --second-copies --collectors 4` | From the empty bag to the end, s | 21.1 (19.7–22.1) | 14.8 (14.4–15.0) |
| | Lost a slot, s | 10.2 (10.0–10.2) | 10.0 (10.0–10.1) |
| | Discarded, % | 0.64 (0.64–0.64) | 0.80 (0.80–0.81) |
| | Server cores | 4.1 (4.0–4.2) | 5.1 (5.1–5.2) |
| `--campaign simulations --compress 1200 --state-bytes 2000 --work 30s --duration 60s` | Lost, % | 14.5 (12.1–15.5) | 16.2 (14.9–18.9) |
| | Server cores | 4.2 (4.0–4.3) | 4.6 (4.5–4.7) |

The shorter end is probably the copies' work, and the dearer servers the dealing's, since a worker's batches shrink with more shards. They were not timed apart. The patch therefore now deals to one part on each node, which is unmeasured.

**The open question** is whether it gains on six separate servers, with the simulations and the bundles. Only then is it worth making exact.
