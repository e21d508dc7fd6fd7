# 553. A node that was cut off three times stays out of work for longer than the simulation waits

- **How it shows.** At feed1ea4, "the cluster did not mend" in `TestSimulation` with seed 5501453, and in `TestLoopsThatWorkAhead` with seed 5500707. One node is still listed as slow, and no answer is reported wrong.
- **Cause.** That node was judged slow three times within 45 s, while faults were being injected. A cut of 0.4 s leaves four overdue echoes, of which the youngest is the 100 ms in the log.
  No peer blames it after the healing. But its probation has doubled twice, to 40 s, and the simulation waits 30 s. Release 0.3 has the same two rules.
- **Not built.** Counting one stall as one slow trip. A node that stalls for a second in every two would then get its leaderships back each time.
- **Verdict.** The manual allows both rules, so the fault is the simulation's. It has to wait out a probation, while all else must still mend within 30 s.
