# Servers that join, and 24 real servers

## The question for real machines

Does a default bag's rate grow in line from 3 servers to 24, and what do the p99 and a join cost there? One machine of 32 cores cannot say. Nine nodes and their load fill it, and they share one disk.
The smallest cluster that answers has the 24 servers, and enough other machines to saturate them.
