# 179. `bench --space` took a campaign's tuples

**Found by** a tester who followed the servers' leads, by reading. It repeated on a real node.

**How it showed.** A job that was written to `default` during `bench campaign --space default` was gone afterwards.

**Cause.** A benchmark looked for matching tuples only when it started. Its workers and its clean-up then took every match.

**Fix.** In a running cluster, a benchmark uses only spaces whose names start with `bench-`. A more careful clean-up would not do, since the workers take the same tuples.

**Test.** The case "a space that a campaign may yet use is refused" in `internal/tools/bench`.

**Cost.** Scripts that name a space must rename it.
