# 215. A reinstalled rack founds a second cluster beside one of 0.2

Empty nodes, one with `--found`, start at the addresses of members whose replicas a cluster of 0.2 has rebuilt elsewhere. No fix was possible while `--found` kept its meaning and the two releases could run together.

## Why

The folders are empty, the flags name only each other, and no member of 0.2 calls. So the nodes read and receive exactly what they did at the first founding, when they had to found.
[Founding](../cluster/founding.md) has the argument, a tester's check of it, and the first ways out.

## What a second review looked for

A fix needs some input that differs between the two days. These were left. They were checked against the code, and none was built.

| Input | Why it does not help |
|---|---|
| A member of 0.2 that has lost its catalog's leader calls its `--join` addresses | A healthy cluster does not, and the empty nodes cannot make it: they know none of its addresses. |
| The memory folder, or any other file outside `--data` | A reinstalled machine has none. |
| A client that names the old cluster's ID in its greeting | It comes after the founding, or never. The case's clients are new processes with a list of addresses and no ID. |
| The other nodes in a client's list of addresses | Only the client has the list. It would have to reach all of them before its first request, so one dead node would delay every command, and a list of the first rack alone shows nothing. |
| Searching the network for members | A node would call hosts that nobody named, and still miss other subnets. |

## How it ended

One member of 0.3 closes the gap, since it calls the absent ones. Release 0.4 [no longer runs beside 0.2](../cluster/old-releases.md), so every cluster that it can join has such members.
The case passes with 0.3 as the old release: one cluster, and none of 30 probes misses the tuple. `cluster.TestAWipedRackRejoinsAndFoundsNoSecondCluster` keeps that.
Empty nodes that are started with `--found` beside a running cluster of 0.2, against the upgrade's instructions, still cannot know of it.
