# Two leads from the check of the clients' record

Each was seen once, under delayed packets. Neither was reproduced.

## A `wait` that never ended, with 74 tuples unaccounted for

The checker's audit claims the members of groups under a name, with a lease of 30 minutes. It gave that name up at the first `timeout`, even after a try whose outcome was unknown. If that try wins, the members stay claimed, and the `wait` rightly lasts.

A run of 220 s with nine delay faults logged each try. It met `outcome_unknown` and then `timeout` once, but that try had not won. So the explanation fits, and is not proved. The checker now goes on repeating such a claim while any match is left, and the manual says that a caller must.

## A worker that exited with 0 and no message

That is how `shardline work` ends at a signal to stop, since its totals go to the output that the checker discards. Without `--until-done` or a limit, no other way to that exit was found in the code. The machine was shared, and its process IDs wrapped within a minute.

In a process namespace of its own, where no stray signal can arrive, the same workloads ran 172 workers under eleven delay faults. None ended without the checker's signal.
