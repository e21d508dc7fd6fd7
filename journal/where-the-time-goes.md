# Where the time goes

## The questions for separate machines

[On 32 cores](whole-bill.md#a-million-slots), a million slots and their three servers fill the machine and share its disk. That leaves these questions.

1. Which part of the 52 to 62 s that a slot loses is the servers', and which the load generator's? That takes six servers of eight cores, four computers for the fleet, and one that loads, collects and checks.
2. Do six disks take 150 MB/s of saves, and a wave of 12 GB, without starving a neighbour?
3. What do a restart of every server, and five replicas instead of three, cost a full fleet?
4. What do the bundles and the simulations lose at their full size?
5. What breaks first with more slots, smaller servers, uneven jobs, larger waves, a power loss, or distant zones?
