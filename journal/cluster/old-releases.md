# Ending support for running nodes of 0.1 and 0.2

## The problem

Release 0.3 could run beside nodes of 0.1 and 0.2, and go back to them. So gateways, leaders, the cluster, the store, both libraries and the tools each had
three behaviours. Every new feature would have had to work with all three, and bug 215 existed only in such a mix.
What must stay is that the old releases' folders and backups open whole.

## Options

| Option | Outcome |
|---|---|
| Keep rolling upgrades from every release | A fourth behaviour in each of those places, and 215 stays. |
| Require a stop at 0.3 | Folders of 0.1 and 0.2 would not open in this release, which breaks the promise about stored data. |
| Convert each folder offline | Replicas stop with different logs, and only Raft can say which entries count. A converter would have to repeat the state machine's old rules anyway. |
| Open old folders as they are, and raise them before adding anything | Chosen. |

## How it works

A node marks an old folder with version 3 as it opens it, which shuts the old program out. The catalog is raised to 3 without waiting for absent members,
since those can come back only with this program. A shard's leader logs `Version` before its first proposal. So only the state machines and the decoders
keep the old rules, to replay old logs, and nothing writes an old form.

Marking cannot be undone. Somebody who upgrades one node at a time, as the old manual said, would strand that node. So a node with an old folder first
calls the members that the folder lists. If one answers as an earlier release, it changes nothing and says what to do. If none can be reached, it goes on;
the old nodes then refuse it and are refused, and the remedy is the same.

## Telling the releases apart

| Who | Sign |
|---|---|
| A node of 0.1 or 0.2 that dials | Its greeting does not say which address it dialled. |
| A node before 0.4 that answers | Its greeting does not say which version it supports. |
| A library of 0.2 | Its Hello has `machine` and `process`, and neither `resends` nor `receipts`. |
| A library of 0.1 | None. Its Hello is the smallest that the protocol allows, so it is served like any client that a user wrote from the manual. No code is kept for it. |

## What it cost

Tests that ran a cluster at version 1 or 2 went with the code, and so did two planted bugs in it, `rebooted-original-trusted-in-version-1` and `gateway-ignores-the-version`.
In their place, `upgrade.TestAnOldReleaseIsUpgradedWithAllNodesStopped` kills each old release in the middle of a campaign, and counts every job after the upgrade.
The simulation's upgrades now start at version 3, with all its workloads.
