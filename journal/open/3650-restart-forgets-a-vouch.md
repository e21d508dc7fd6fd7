# 3650. A restart before a vouched node has caught up forgets the vouch

- **Found by** a tester of the operator's tools. Release 0.6 serves.
- **How it showed.** A lagging node rebooted beside a dead one, and was vouched for. It was restarted at once, and its shards stayed stopped until it was vouched for again, which `status` advised.
- **Cause.** Since [3380](../bugs/3380-vouching-discards-answers.md), the operator's word leaves the others' answers as a floor. A replica's doubt stays in its log until it has reached that, and the floor itself is only in memory.
- **Open, and only read.** Clearing the doubt at the vouch would bring 3380's loss back after such a restart. A fix has to store the floor, and tell at the next start that the disk has not gone back again.
