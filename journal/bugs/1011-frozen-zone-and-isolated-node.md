# 1011. A frozen zone stalls new clients, and `bag set` fails beside an isolated node

- **Found by.** A reading of the journal.
- **How it showed.** With 5 of 15 nodes frozen, some commands took 17 s. Through a node that was cut off, `set_bag` ended with `outcome_unknown` after 5 s.
- **Cause.** A client gave each silent node two to three times as long as the last. Go looked for a live one only if a port was out of reach, and Python never did. `set_bag` was missing from the commands that wait for the catalog and send their client elsewhere.
- **Fix.** After the first silent node, both libraries race the others for an answer to a plain HTTP request. Racing whole greetings would add TLS handshakes just when nodes are too busy for them. `set_bag` waits like `pause`.
- **Test.** `TestAFrozenZoneCostsNoMoreThanALostOne`, `test_a_frozen_zone_costs_one_time_out` and `TestABagsSettingOutlastsASilentCatalog`.
- **Cost.** A node with credentials counts that request among the connections that it has turned away.
