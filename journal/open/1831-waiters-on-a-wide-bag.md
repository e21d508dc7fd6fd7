# 1831. Waiters on a wide bag still slow others on shared cores

The bursts of calls are [paced now](../bugs/1831-waiters-on-a-wide-bag.md). But [the case](../../bugs/cases/1831_waiters_on_a_wide_bag_stall_others_long.py) passed only 2 of 8 runs of the final pacing, with longest writes of 0.4 to 2.0 s. Those had three cores of a busy machine, and the case asks for four idle ones, on which it has not run. [What is left](../wide/crowds-of-waiters.md#what-is-left) is the crowd's memory, and the time that collecting it takes.
