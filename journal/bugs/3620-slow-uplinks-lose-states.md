# 3620. Machines with slow uplinks lost their states at a notice

**Found by** the tester of clients at the limits. No release had it.

**How it showed.** 100 machines with 4 Mbit/s each saved 4 MB with a grace of 15 s. A fifth were given up after 5 s, while the node idled. Release 0.6 stored all in 9 s.

**Cause.** A state counted for 2 MiB however slowly it came, so 16 filled the window. The node then estimated the wait from the rate that this had caused, and the client believed it.

**Fix.** A slow client's state counts only for the bytes that it has in the node, and the estimate is deleted. See [the design](../speed/waves-of-saves.md#no-guess-gives-a-state-up).

**Tests.** `gateway.TestSlowClientsHoldUpNoOthers` and `gateway.TestNoClientCountsAsSlowWhileTheNodeHoldsFramesBack`.

**Cost.** A client shows that it is slow only with its first piece, so a crowd needs some seconds to begin. Those 100 take 10 s, and 14 s at a node of 256 MiB. With 1 Mbit/s and 1 MB each, 600 take 15 s where the links allow 8. The states of clients behind one shared slow uplink grow together, as in 0.6.
