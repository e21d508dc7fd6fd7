# 445. A named open take is refused, and a node that its client had left runs it later

- **Found by** the tester of the second round of fixes, on a lead from the fixer of 423.
- **How it shows.** One node's disk is full, and a link holds up the take's first copy. The client moves on, and gets `disk_full`. Once there is room, the first copy takes the tuple. A retry with the same ID fetches it.
- **Cause.** The name's home shard enters the attempt, and the attempt's own shard refuses it and records nothing. The late copy finds the attempt in force, and commits it. By reading, `overloaded` goes the same way.
- **Not yet attempted.** The refused attempt must be closed on its shard, and the ending recorded at home, as 423's fix does for a time-out. Or the libraries can report such a refusal of a resent take as `outcome_unknown`, which also changes directed takes.
