# 86. Many large `top`s stalled small requests

- **Found by** the stress test.
- **How it showed.** Of 90 `top`s of 65,536 among 3 million keyed results, none was answered in 30 s, and a small request waited 21 s.
- **Cause.** A gateway started 128 searches whatever their size. Each asked all shards for their own best, and merged whole answers on the loop. A leader's last sort was not counted in its budget.
- **Fix.** A top whose shards may answer with over 32,768 tuples is large, and a gateway has four of those under way. Each asks a few shards at a time, and their answers are merged 8,192 tuples in a turn.
  That alone let small requests pass, but still no top ended within 30 s. So later shards are asked only for the values that can still win, and all 90 now end in 33 s on four cores.
- **Tests.** Those of `gateway/largetop_test.go`.
- **Cost.** A lone large top takes several round trips. Large tops wait for one another, and one that has run for 10 s gives up its place.
