# 3130. With five replicas, two old disks and a slow boot lost confirmed writes

- **Found by** a tester who tried suspected losses on the real programs.
- **How it showed.** Three servers confirmed 100 rows and lost power. Two came back with older disks, and the sound one took 50 s to boot. After 30 s the shard counted no rows. A disk from before its replica passed for a reboot in the same way.
- **Cause.** Release 0.6 let four rebooted voters of five go on once the fifth had been silent for 30 s.
- **Fix.** That rule is gone, with the flag `only_rebooted` in answers. A node of 0.6 takes an answer without it for one of a bad disk, so it waits too once one other voter is upgraded.
- **Tests.** `consensus.TestTwoOldDisksOfFiveWaitForTheOnlyWitnessHoweverLongItBoots` and `TestFourOfFiveWaitAfterAPowerCutForTheFifthOrTheOperator` fail without the fix. The tests and the fault `four-return` that expected the timer now vouch instead.
- **Cost.** A power cut that one server does not survive needs `node vouch`, as in 0.5. `status` names the nodes and the command.

## Other timers near rules of safety

These were read, and none was changed.

| Timer | What it decides |
|---|---|
| `fenceTicks` in vouching | Only when to pay for a fence, which is safe at any time |
| `fenceTicks` in rejoining, `shunTicks` | When to stop dropping a clone's messages. Clones that nothing tells apart are [bug 93](../open/93-clones.md). |
| `rejoinPatience` | When a copy of a folder follows another branch. It keeps its own data in `other-branch-`. |
| `returnTime`, `gatherPatience`, `copiesGather` | How long copies and nodes that a recovery left out look for their cluster. Each needs an operator's copy or recovery first. |
