# 223. A drain that refused priorities had already taken urgent jobs

- **Found by.** The tester of the fixes to files.
- **How it showed.** In a keyed space, 125 of 1,003 jobs were in neither the space nor the file after the refusal.
- **Cause.** The check stopped at the first shard with a match. A round that met a priority later just stopped, with four takes made.
- **Fix.** The check looks at the first match of each shard. A batch with a priority that comes later is put back under a request ID, and counts as a "none", so the drain writes its other takes, ends its file and exits with 4. The state records the decision first, and also that a run has forgotten priorities, since a later run with other options would otherwise write a batch that was put back, or end before an earlier run's last take.
- **Test.** `cli.TestADrainSeesAPriorityOnAnyShard`, `exporter.TestADrainPutsBackAPriorityThatArrivesMeanwhile` and `TestATakeThatWasPutBackIsNotAlsoWritten`.
- **Cost.** One request for each shard with a match, before a new drain. The check builds cursors that start a shard, as no request can ask for priorities. A batch that is put back goes behind the others of its priority.
