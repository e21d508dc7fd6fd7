# 324. A script's own commands under `work` used another cluster

**Found by** the tester of clients and connectors.

**How it showed.** Another cluster came to one of a worker's addresses, and 15 of 40 results were computed with its parameter.

**Cause.** `work` gave its programs its addresses but not its cluster, and Python's `connect` ignored `SHARDLINE_CLUSTER`.

**Fix.** `work` sets that variable, and both libraries follow it. The number alone would have refused a script that names a second cluster on purpose.
So the worker's addresses follow it, and it binds only a client that is given one of them.

**Tests.** `cli.TestAProgramKeepsToItsWorkersCluster`, and Python's `test_a_script_keeps_to_the_cluster_of_its_worker`.

**Cost.** One more method of the Go client, `ClusterEnv`.
