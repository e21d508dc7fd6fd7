# A cluster as Slurm jobs

The first script was one job on three machines, and had only met stand-ins for Slurm's commands. Under a real Slurm it had three faults.
A requeue keeps the job's ID, so `credentials create` met its own folder and failed. The batch script runs on the first machine, and Slurm
ends the whole job when that one fails, whatever `--no-kill` says. And each job made a new authority, which running workers refused for good.

| Option | Verdict |
|---|---|
| One job, with steps that are started again | Cannot outlive its batch host. |
| One job for each server, as an array | Chosen. Slurm itself requeues a server whose machine fails. |
| `--dependency=singleton` to keep a second cluster out | It goes by the job's name, which an array's tasks share. A lock for each server does the same. |

The tasks start at different times and know nothing of each other, so each writes its address to the shared folder, and joins those that it finds.

The trial used Debian's Slurm 22.05 with six `slurmd` on one machine. It marked server 0's machine down, and then requeued all four onto other
machines, under a worker with 600 jobs. The first run showed that keeping the authority was not enough: the worker stopped at 50 results,
because it knew only the old addresses. Both libraries now read their connection file again when no address answers, and the second run
gave 600 distinct results with no failed try. The project's test gives the script the variables that Slurm would, since a real one needs root.
