# Servers that join, and 24 real servers

## The question for real machines

Does a default bag's rate grow in line from 3 servers to 24, and what do the p99 and a join cost there? One machine of 32 cores cannot say. Nine nodes and their load fill it, and they share one disk.
The smallest cluster that answers has the 24 servers, and enough other machines to saturate them.

A second question followed from the answer. Are 24 servers held back by the loops' windows, or by the two leaders that every job needs? Local nodes that wait for one machine's processors cannot tell those apart.
