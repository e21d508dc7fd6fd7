# 1012. One full disk refuses a wide bag's outs, and groups never spread

- **Found by.** A reading of the journal, and a record of requests under faults.
- **Partly fixed: the full disk.** A refusal now carries a hint, and while the home is full, a gateway leaves out the shards that have turned an out away within a minute. The case went from about 199 refusals of 200 to 3. `TestARefusedOutIsSentToAShardWithRoom` shows it.
- **Open.** Each full shard is still found by one refusal a minute, since a miss must go to the home. The libraries could send a refused `out` again as a new request, if its refusal has a hint.
- **Open, and not begun.** An `out`'s groups still go to their bags' homes.
