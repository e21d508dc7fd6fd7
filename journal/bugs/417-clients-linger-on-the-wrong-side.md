# 417. In a partition, clients go from one node that cannot serve them to the next

- **Found by.** The tester of the operator's tools.
- **How it showed.** Two of five nodes were cut off together. Of 300 Python clients, up to 9 waited over 5 s, and one for 12 s.
- **Cause.** Each node on the wrong side keeps a client for 1.5 s. Python also shuffled the nodes anew at each move, and so went back to those that had sent it away.
- **Narrowed.** Python takes the nodes in turn, as Go does (`_dial.py`). The longest wait of those 300 clients is now 3.5 s.
- **What that left.** Three wrong nodes in a row passed the bound. With six nodes split three and three, 19 of 300 probes did, and the longest took 5.3 s.
- **Tried and undone.** After 0.75 s of silence, a node advised its waiting clients to go to a replica on the other side. The longest wait with five nodes fell to 1.2 s.
  But workers lost claims ([437](437-stale-advice-ends-claims.md)), and open requests bounced between the sides ([438](438-clients-bounce-across-a-partition.md)).
- **Rejected.** Having the minority send clients away sooner, or redirect them at the greeting. A shard may have its majority on the smaller side, so the right side depends on the shard.
- **Fix.** A `move` names, in `toward`, the replicas of the shard or catalog that its node does not hear. They may be dead, so a library leaves as before, and meanwhile greets them on a second connection.
  If the next node names the one that has answered within 5 s, the library goes there. Its claims never wait for a named node that has not answered, and the names end with their request.
- **Figures.** With six nodes split three and three, 18 of 300 Python probes were late (5.4 s), and now none is (3.9 to 4.2 s in three runs). Of 100 `rdp` commands, 4 were (5.8 s), and now none is (3.9 s).
  Of 40 idle workers that then got a job, none lost it. Nor did any of 40 with a lease of 3 s whose moves named two frozen nodes for 20 s. That run kept those two out of the ordinary turns, so that any loss would be due to the names.
- **Tests.** `sim.TestAMoveNamesTheReplicasBeyondAPartition`, the session's `toward_test.go`, and Python's `test_a_move_goes_toward_a_named_node_only_once_it_has_answered` and `test_no_node_is_tried_first_twice_before_all_have_been`.
- **Cost.** A client that waits for both sides makes 0.8 connections a second in place of 0.5. Each move also dials the dead replicas of a shard that is down.
- **Who gains nothing.** Libraries of 0.2 ignore the key, and nodes of 0.2 name nobody: with two of those among the six, 4 of 200 probes took up to 5.3 s.
  Nor does a client that cannot reach the replicas' own addresses, or one of a cluster of over 128 nodes.
