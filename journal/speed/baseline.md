# The baseline

The tag `baseline` is commit `69ecf93`, the first on which `demo` and `bench campaign` did the whole main job on real processes.

Three nodes on CPUs 0-11 and the load on 12-23, on a 32-vCPU AMD EPYC virtual machine with one disk. Runs lasted 1 to 5 s, so they
include the warm-up. These are the three runs of one sitting on a quiet machine.

| Work | Runs |
|---|---|
| Campaign, 6,000 workers, verified jobs/s | 53,153; 56,133; 53,936 |
| Campaign, 64 workers | 10,348; 10,246; 9,449 |
| `single`, 6,000 workers, operations/s | 176,562; 188,887; 171,832 |
| `single`, one worker | 852; 828; 880 |

In an earlier sitting, whose host was busy at first, the campaign ran at 28,891, 42,997 and 52,850. Valkey did 34,908 jobs/s in the
quiet sitting, so the baseline was about 1.5 times as fast. With the busiest leader killed in mid-run, the campaign still verified.

`docs/reference/performance.md` has the baseline beside the current code.
