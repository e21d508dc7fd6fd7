# 195. Collectors of one bag stalled its node

- **Found by** the tester of recorded requests.
- **How it showed.** 64 programs each took their own part of a million results. A small request waited 11 to 15 s, and there were elections.
- **Cause.** A selective take reserves a span for each tuple. A bag's spans were in one sorted slice, so mixed spans cost the square of their number.
- **Fix.** The spans are in a B-tree (`leader/reserved.go`). The small request then waited at most 0.55 s on a busy machine, with no election.
- **Tests.** `TestSpansOfManyCollectorsAreReservedAndReleasedQuickly` in `leader`.
- **Cost.** A tree's insertion and deletion for each take, in place of a slice's.
