# 469. After a move had ended, probes in its new space waited for up to 64 s

- **Found by** the tester of the core. The fix of 262 caused it.
- **How it showed.** A move timed out, and the next `rdp` in its new space took 13.5 s on an idle cluster.
- **Cause.** A call that was withdrawn in a queue, or got its twin's answer, left its announcement until the time for abandoning it, which doubles with each try.
- **Fix.** Every answer to a shipping call has the next tick abandon what it has announced (`leader.stopShipping`).
- **Test.** `leader.TestAShipmentIsWithdrawnAsSoonAsItsCallIsAnswered`. The finder's case passes too, but the fix of 468 alone would hide it.
