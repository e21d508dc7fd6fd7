# 417. In a partition, clients went from one node that could not serve them to the next

- **Found by.** The tester of the operator's tools.
- **How it showed.** Two of five nodes were cut off together. Of 300 Python clients, up to 9 waited over 5 s, and one for 12 s.
- **Cause.** Python shuffled the nodes anew at each move, and so went back to those that had sent it away. Go takes them in turn, but each costs 1.5 s, so three on the wrong side also pass the bound.
- **Fix.** Python takes the nodes in turn too (`_dial.py`). And once a shard and most of its replicas have been silent for 0.75 s, the node advises its waiting clients to try one of those replicas (`gateway/crossing.go`).
  That takes one move however many nodes are on the wrong side, also with the libraries of 0.2. A client that cannot follow the advice is told to move after 1.5 s, as before.
- **Rejected.** Having the minority send clients away sooner, or redirect them at the greeting. A shard may have its majority on the smaller side, so the right side depends on the shard.
- **Test.** `sim.TestAStuckClientIsAdvisedToCrossThePartition`, and Python's `test_no_node_is_tried_first_twice_before_all_have_been`. The longest wait of the 300 clients is now 1.2 s.
- **Cost.** A client that waits for a shard whose majority is dead tries one of its nodes in vain at most every 3 s. Clusters of over 128 nodes give no such advice, since their replicas take few clients.
