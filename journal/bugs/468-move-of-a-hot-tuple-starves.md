# 468. A move to another space never got a tuple that was being updated

- **Found by** the tester of the core. The fix of 262 caused it.
- **How it showed.** With nodes 20 ms apart and 100 workers adding to a counter, its move timed out five times of five. Release 0.2 took 0.05 s.
- **Cause.** A shipment took only the very tuples that its leader had picked, since others might belong on shards that had heard no announcement. An update ahead in the log always replaced them.
- **Fix.** If all are gone, `ship` first finds the match that any take would fall back to, and then treats that as the pick. It leaves at once if its shard expects the shipment, and is announced otherwise. The move now takes 0.3 s.
- **Test.** `leader.TestAShipmentGetsATupleThatIsUpdatedAllTheTime`. It passed on the old code until its log lagged by an entry.
- **Cost.** It changes what a shipment's entry does, within cluster version 3. If the updates change the new space's key, each further shard costs an announcement first.
