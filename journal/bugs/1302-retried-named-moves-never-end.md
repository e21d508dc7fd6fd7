# 1302. A named move or `inp` that is retried with a short time-out may never end

- **Found by.** A trace of the fault check. It is one cause of bug 171.
- **How it showed.** An HTTP move took 12 s and more, while a hop took 0.2 s. Each try ended with "Home, Ship missed, offer, Advance, Close missed".
- **Cause.** A time-out closed the shipment that the try had just begun, so the next try had even one hop more. A try that found none probed only after its turn, the name's record, the last attempt and a round of reservations.
- **Fix.** A named shipment goes on after its time-out, unless it stalls or takes another 3 s. The probe for "none" runs beside the first steps (`gateway/named_head_start.go`).
- **Cost.** A named move to a dead shard, with a time-out of under a second, may answer a second later. A named `inp` of a pattern that its gateway does not know to be stocked makes a probe that it may not need.
- **Tests.** `gateway/named_head_start_test.go`.
