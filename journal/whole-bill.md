# Measuring the whole bill

## The problem

[The fleet's benchmark](fleet-benchmark.md) measured a stretch of an endless campaign. It excused the work on machines that died, and never reached an end. Users pay for both, so its 0.9% said little about jobs of hours.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A new benchmark, or the old one? | The old one, with the same machines, account and audit. `--work` gives the bag an end. | Making every run a whole campaign. The bag then runs dry within the last job's length, which spoils the figures of a steady state. |
| What is useful? | The length of each counted job, once. All else is lost, so a new kind of waste cannot be missed, and the causes only explain it. | Adding up the kinds of waste. |
| When is a lost machine replaced? | While jobs are waiting, as the shipped autoscalers do. `--hold` replaces always, which the steered screen needs. | Always. By calculation, the end of the simulations then costs 5 points even with perfect saves, since the mean slot idles for 2.6 of the last 4 hours. A fleet that shrinks by its deaths costs under 1. |
| How do machines die? | In waves of random size up to 30%. The gap before each is its size times the lifetime. | Waves at random times. A short run's mean lifetime would then depend much on its seed. |
| How is time compressed? | Only the campaign's times are divided. | Dividing the cluster's timers too, which would measure another product. |
| When is the bag empty? | When the owner's `count` first finds no job waiting. | The last first start of a job. A job that a hung machine holds ahead starts late, and would hide the end. |
| What of parked jobs? | They are requeued, audited as unfinished, and then fail the run. The figures are still printed. | Failing at once, which left the other jobs unchecked. |

Compression makes the figure worse. At 3,600 times, a vanished machine's lease of 10 s stands for ten hours: a campaign of 48 s had an end of over 197 s, and the run gave up. At 480 times it stands for 80 minutes.

Jobs have no state yet, since there is nothing to save it with. The account needs no change for that, because it counts a job's length once however many runs shared it. But the causes do: a killed run's time up to its last save will be useful.
`bench/build-fleet.sh` builds this package into release 0.5, so the calls that save must be in a file that the script replaces.

A node's CPU time once came out negative. The benchmark went on sampling a killed node's process number, which another process had been given. It now leaves that node out.
