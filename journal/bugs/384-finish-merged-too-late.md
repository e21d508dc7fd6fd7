# 384. After `wait`, a read missed the best tuple that `finish --keep-min` had written

- **Found by** the developer who listed the remainders of earlier fixes.
- **How it showed.** Of two scripts, the better printed 0 for 0.0. A read just after `wait` gave the worse.
- **Cause.** The command sent its results as given, so that a retry with `--id` would repeat them, and merged afterwards.
- **Fix.** It holds notices and widens its results as `work` does (`worker/finish.go`), and renews its claim meanwhile. A retry may find other fields widened than the first run did. So after `id_mismatch`, which changes nothing, it tries the other mixes of its ints.
  A claim for a notice now goes ahead of the notice's `out`. Otherwise the sweeps of many short commands would remove each other's.
- **Not chosen.** A digest that takes 1 for 1.0 would weaken `id_mismatch` for all callers.
- **Tests.** "first float of a finish" and "repeated finish" in `cli.TestNoSilentWrongAnswers`.
- **Cost.** A `finish` with a rule makes a renewal, and three writes for each number in the rule's tuple. Its first float may wait a second for a worker's ints, or a lease for a dead worker's. A retry tries the mixes of at most ten ints, those that are floats by now first, and is otherwise refused. The command no longer needs the catalog.
