# 1307. The reservation of a named take or a shipment runs out while its call waits for room

- **Found by.** A trace of the short form's cluster with small thresholds. It is one cause of bug 171.
- **How it showed.** An HTTP `inp` missed three times in a row. Each time its Advance took 0.5 to 1.1 s, and its Take only 0.2 s.
- **Cause.** Only a Take with a reservation went before new calls. An Advance waited among those, and a shipment among the loads.
- **Fix.** Both go with the endings.
- **Test.** `link.TestCallsWithAReservationGoBeforeNewOnes`.
