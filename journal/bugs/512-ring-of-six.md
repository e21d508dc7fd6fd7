# 512. In a ring of six, probes took 10 s although every shard had a majority

Four storage nodes and two gateways each reached only their neighbours. A relay is one hop, so each node lacked the one opposite, and four lacked some leader.
Each of those kept a client for 1.5 s, and the client then went to the next node in turn.

| Where a client goes | Of 60 open probes, over 5 s | Longest |
|---|---|---|
| To the next in turn, as after [417](417-clients-linger-on-the-wrong-side.md) | 7 | 7.8 s |
| To the shard's leader, if it answers ([the node's side](512-leader-first.patch)) | 20, 18 and 24 | Their limit of 30 s |
| **To a follower that the node does not hear, if it answers** | None in four runs | 3.8 s |

The leader was a wrong guess. Cuts work both ways, so it is the one node that is sure to lack this node's shards, and clients went to and fro between the two.
A follower is next to the leader, and so one step nearer. A client also goes out of turn to a node only once in a run of moves, so that it reaches every node in the end.

- **The key.** It was first `redirect`, which crashed the simulation's client, as it might have another's library. It is now `try_first`.
- **Rejected.** Relays of two hops, which would only move the fault to a ring of eight.
- **Test.** `session.TestANodeThatIsToBeTriedFirstIsUsedOnlyIfItAnswers`, and Python's `test_a_node_that_is_to_be_tried_first_is_tried_once`.
- **Cost.** A move takes up to 0.5 s longer if the named node is silent. A node that hears nobody does not ask for the try. Libraries of 0.3 ignore the key.
