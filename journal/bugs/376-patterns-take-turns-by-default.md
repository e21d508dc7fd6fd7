# 376. Thousands of open patterns take turns on default nodes

**Found by** a tester of the fix of 83.

**How it showed.** With 6,000 blocked takers of their own open patterns, three idle default nodes used 3.8 cores. A wake took up to 1.7 s, and other takes of 100 ms timed out beside their matches.

**Cause.** Pools had an eighth of `--memory`, which by default is 1,640 patterns. Past that, every pattern searches all shards anew in turns.

**Fix.** The share grows faster above 512 MiB, and holds about 5,200 patterns from 2 GiB on. The leaders' share grows with it, or a lone node would refuse what its gateway admits. Nodes of up to 512 MiB, and the bound on the queue, are unchanged.
The 6,000 takers on three nodes, and 5,000 on one, now cost 0.1 cores and are woken in 10 ms.

**Test.** `gateway.TestADefaultNodeHasPlacesForFiveThousandPatterns`.

**Cost.** Waiters may hold more of a default node: a flood of 30,000 patterns peaked at 1,082 MiB of 2,048. Past about 5,200 patterns at one gateway they still take turns. No format changes.
