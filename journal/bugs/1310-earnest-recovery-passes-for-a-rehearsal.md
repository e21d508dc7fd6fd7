# 1310. An earnest recovery of a copy passes for a rehearsal

- **Found by.** A fixer, by reading bug 1196's fix.
- **How it showed.** A copy of one folder was recovered while all nodes were down. They returned with its original, ignored the recovered node even if `--join` named it, and confirmed writes that it never had.
- **Cause.** A running original was taken for proof of a rehearsal. And nobody asked at an address to join while no partner was down.
- **Fix.** Only a node that was running when the copy appeared accepts that proof. One that meets it within 5 s of its return is left out. So is one that finds it at an address to join, unless a removed member had that address. Such addresses are asked until they answer.
- **Test.** `TestOldNodesThatReturnWithACopysOriginalDoNotTakeItsRecoveryForARehearsal`. `TestARunningClusterThatARehearsalStoppedServesOnceTheOriginalIsBack` guards what worked before.
- **Cost.** A node that starts beside a rehearsal which it has never met serves nothing, until the copy is stopped and the node restarted.
- **What no node can know.** Old nodes that were cut off for longer than that, with the original among them and nothing in `--join`, see exactly what they would after a rehearsal behind a firewall. They go on, as the manual says of absent nodes.
