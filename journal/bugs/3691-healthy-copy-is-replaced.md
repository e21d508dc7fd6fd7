# 3691. A healthy second copy was replaced just before its end

- **Found by** [the runs of the main job](../speed/falling-behind.md), which took 269 s against 220 s in release 0.6.
- **How it showed.** Seventeen of the longest jobs ended about 55 s after all others.
- **Cause.** A job had at most two claims, so a further copy ended the one that had outlasted one and a half late ages. That is 55 s there, and the longest jobs take 60 s.
- **Fix.** [A further copy replaces none](../jobs/further-copies.md).
- **Tests.** `sim.TestACopyThatIsSetAsideOutlastsARestartAndMayFinishFirst`, the scripts of `further_copies.txt`, and `straggler.TestModel`, which now holds every campaign to twice its longest job.
