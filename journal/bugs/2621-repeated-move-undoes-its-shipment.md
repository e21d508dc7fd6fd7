# 2621. The retry of a move to another space undoes its first try

- **Found by.** Traces of the fault check's HTTP moves, which took up to 12 s.
- **Cause.** A shipment takes four commits in a row, which was longer than a try. The retry found the tuples set aside and logged a miss. Or the first try's caller left, and the shipment was abandoned. The next attempt could fare the same.
- **Fix.** A copy of an attempt waits for the one that is under way, which goes on for as long as any copy has a caller. If that one stalls, the copies go on alone, so that their gateways can carry the announcement.
- **Test.** `leader.TestARepeatedAttemptKeepsItsShipmentGoing`.
