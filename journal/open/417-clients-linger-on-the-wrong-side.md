# 417. In a partition, clients go from one node that cannot serve them to the next

- **Found by.** The tester of the operator's tools.
- **How it showed.** Two of five nodes were cut off together. Of 300 Python clients, up to 9 waited over 5 s, and one for 12 s.
- **Cause.** Each node on the wrong side keeps a client for 1.5 s. Python also shuffled the nodes anew at each move, and so went back to those that had sent it away.
- **Narrowed.** Python takes the nodes in turn, as Go does (`_dial.py`). The longest wait of those 300 clients is now 3.5 s.
- **What is left.** Three wrong nodes in a row pass the bound. With six nodes split three and three, 19 of 300 probes did, and the longest took 5.3 s. Each further node can add a hop.
- **Tried and undone.** After 0.75 s of silence, a node advised its waiting clients to go to a replica on the other side. The longest wait with five nodes fell to 1.2 s.
  But workers lost claims ([437](../bugs/437-stale-advice-ends-claims.md)), and open requests bounced between the sides ([438](../bugs/438-clients-bounce-across-a-partition.md)).
- **Rejected.** Having the minority send clients away sooner, or redirect them at the greeting. A shard may have its majority on the smaller side, so the right side depends on the shard.
- **Not tried.** Naming a replica in the `move` reply, which ends with its request and obeys the libraries' pauses. Both libraries would have to change, and must not spend a lease on dialling a replica that is dead.
- **Test.** Python's `test_no_node_is_tried_first_twice_before_all_have_been`.
