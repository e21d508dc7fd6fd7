# Checking a benchmark job by job

Equal totals can hide one loss beside one duplicate, and a check that trusts the worker's own record
cannot see a worker that was given the wrong job or parameter.

**Scores are computed twice.** A worker hashes the SMILES string and parameter that it was given. A
collector derives both from the job's ID and hashes them again. IDs are job numbers multiplied by an
odd constant, so they are out of order, yet map back to a dense table.

**The table has four bytes per job:** a bit for each of the 22 results, one for an acknowledged
finish, and one for "still in the bag". Setting a bit twice is a duplicate. At the end every job must
have all its results, or none and be in the bag. A collector sets a whole run of one job's bits in
one atomic step.

**Several load machines** finish each other's jobs and collect each other's results, and one job's
results can be split between two of them. A bag per machine would have been easier to check, but
would not be one campaign. So each sends its table through the space to part 0, which merges them
by the same rule.

**A running cluster gets a scratch space.** In its default space, a benchmark would take a user's
jobs of the same shape, and the user's workers would take the benchmark's. A scratch space without
keys places tuples by the same rule. A space named by `--space` is refused if it holds any match.

**Collectors probe and pause** instead of blocking. Once every finish is acknowledged, one "none"
proves that the results are all in, and nothing has to be cancelled.

**Bug, found by reading:** the campaign's clock stopped when the collectors had returned. That came
after the run had asked for the cluster's status, which may be slow with a node down. It now stops at
the last result.

First figures, with 6,000 workers, unpinned, on 32 cores shared with a load average of about 55:
26,000 verified jobs/s, and 22,000 with the busiest leader killed (one run each). The demo took 14 s
there, and 12.5 s confined to two cores.
