# 1441. A plain restart needs a keeper

- **Found by.** A tester of the fix for 88. No release had the bug.
- **How it showed.** A died, B got SIGTERM, A returned, C stopped, and B started without a reboot. A and B waited for C, against the fourth promise. Release 0.4 served.
- **Cause.** By design, a sealed replica took no part until its keeper, C, had ended the seal.
- **Fix.** Seals are taken out, which opens 88 whole again.
- **Rejected.** Trusting a sealed replica that has its mirror. The keeper would later honour a copy of the sealed disk, and [confirmed writes would be lost](../open/88-dead-node-and-power-cut.md#why-no-seal-can-be-safe), as Spin showed.
- **Test.** `TestANodeThatStoppedBesideADeadOneServesWithItAlone`.
