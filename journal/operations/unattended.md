# Running unattended under Slurm and Kubernetes

**Problem.** The files of `deploy/` were tested with stand-ins. A review under Slurm 22.05, Kubernetes 1.34's control plane and Prometheus 2.42 found 12 faults that the stand-ins could not show.
The tests in `internal/verify/deployed` now start those programs. Each case waits for states and has no limit but one of ten minutes for a hang.

## Servers and the time limit

Successors that were submitted early used up their own limit on the lock, and all eight jobs ended in the same second.

| Option | Verdict |
|---|---|
| `--dependency=afterany` | All four stop together, and need all four back (bug 88). It remains for sites that forbid requeueing. |
| A server submits its successor, which takes over once it runs | No wait in the queue while a server is down. But it must copy every option of `sbatch`, and the job's ID keeps changing. Not built. |
| A fifth task as a spare | The same gain, and it covers a failed machine too. Tasks would no longer be servers. Not built, and the best next step. |
| **Each server requeues itself, once all are ready** | Chosen. It keeps the options and the ID. It starts at half the limit, so four waits in the queue must fit in the other half. |

The cost is that a forgotten cluster runs for ever. The others lift Slurm's delay of 120 s, which is longer than `--rebuild-after`.

**Not mended:** three of four servers that return on other machines still wait for the fourth. A mirror in the shared folder, or a vouch by the script, would end the wait.
But a restore of the folder brings such a witness back too, and [seals](../open/88-dead-node-and-power-cut.md) lost data in that way. Renewal in turn makes the whole stop rare instead.

## Workers

A preemption's grace signals only steps, so an idle step listens. Its end counts as notice only if the job has a `PreemptTime`, since `srun` can fail for other reasons.
The worker then requeues itself. It does not at its time limit, because a limit shorter than the notice would then loop without any work. `follow` covers that.

## follow

| Question | Options | Choice |
|---|---|---|
| How are workers counted? | A blocking command for each, such as `sbatch --wait`, suits any scheduler. But it cannot tell pending from running, and a restart loses them all. | `squeue`, by name and by ID, behind an interface. Only Slurm is built. |
| When does it stop? | At three failures in a row, one bad machine would end a healthy campaign. | It halts, goes on when a job finishes, and exits only if no worker runs. |
| Arrays? | They need fewer calls, but have a size limit and cannot be added to a user's command safely. | One job a call, at most 50 in a round. |

## Rollouts

The StatefulSet's controller ignores the disruption budget. `OrderedReady` would stop the first start, which needs the pods together. So the strategy is `OnDelete`, and `roll.sh` evicts, which makes the API server apply the budget.

## What only the real programs showed

- A requeued job that is started in the same second fails with "Job credential revoked". So the delay is cut to two seconds, and not to none.
- A worker that failed at once ended its job while the idle step was starting. The step missed Slurm's signal, and held the machine for `KillWait`. Now the script ends the step by closing its input, and waits for it.
- Prometheus 2.42 accepted the discovery's `authorization` without a `type`, and so did `promtool`, but every request was then refused with 401.
