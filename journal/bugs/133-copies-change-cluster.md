# 133. Children, `load` and `table` move to another cluster, and an expired certificate parks jobs

**Found by** a tester who followed the others' leads.

**How it showed.** A program whose own calls were refused wrote to another cluster from a pool and with `load`. In 17 s of an expired certificate, five healthy
jobs were parked.

**Cause.** Only a connection knew its cluster. A copy of the client took any cluster for its first, and an expired certificate for a wrong setting.

**Fix.** The client keeps the cluster's number through a fork and a pickle, and gives it to the program in `SHARDLINE_CLUSTER`.

**Test.** Python's `test_another_cluster_at_the_same_address_is_refused`, `test_an_expired_certificate_is_an_outage_for_children_and_programs`.

**Cost.** A space that was pickled serves only its own cluster, so not one that was restored from a backup.
