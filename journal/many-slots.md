# A worker loop for many slots

## Problem

A million slots with jobs of 10 s were 58 to 66% idle, at 363 µs of the servers' time for a job ([the fleet benchmark](fleet-benchmark.md#a-million-slots-in-calm)).
The loop was made for one slot. A machine of 64 slots kept two jobs in stock and sent each finish at once. Once replies were slow its stock was gone, and each slot finished and claimed by itself.
So the load rose as the cluster slowed down.
