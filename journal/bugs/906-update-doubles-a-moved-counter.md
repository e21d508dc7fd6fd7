# 906. An update doubles a moved counter

- **Found by.** A reading of the manual's history.
- **How it showed.** On slow links, an add in a move's new space created a second counter while the first was on its way.
- **Cause.** Updates did not wait for shipments, whose messages could be behind a delivery that waited for the update.
- **Fix.** Deliveries [no longer wait](../wide/running-messages.md). So an update without a match becomes pending while a shipment may bring one, also in a narrow bag, and its round waits as a probe does.
- **Test.** `TestAnUpdateWaitsForAShipmentThatMayBringItsMatch`. The test that asserted the opposite now covers only version 4.
