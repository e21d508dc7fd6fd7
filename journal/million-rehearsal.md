# The rehearsal with a million slots

## The questions for real machines

On one machine of 32 cores, [a million slots lost 0.16%](many-slots.md#three-runs-of-the-finished-loop) while a server died and 30% of the machines went. Three nodes and their load fill that machine, and share its disk. So it leaves these questions.

1. Does a default bag keep a million slots busy while 3 servers become 24, a far site is cut off, and a zone of eight is lost? That takes the 24 servers, four machines for the fleet, and one that loads, collects and checks.
2. Does a default bag hold 5 billion jobs, evenly and at the same speed? They need about 450 GB, and so the disks of all 24.
3. How many slots can 24 servers keep busy? The simulated machines need 20 GB of memory for each million, and more processors than one machine has.

The first cluster left two more, for which nine servers are enough. Three servers of four cores could not carry a million slots, so can three of eight? And does passing new clients on cure a fast boot?
