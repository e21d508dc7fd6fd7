# 31. `work --until-done` exited with 0 on a pattern that never had a job

**Found by** a reading of the manual's history, and by the record of requests under faults.

**How it showed.** With 3,000 small bags in another space, a worker with a misspelt pattern succeeded after 31 s.

**Cause.** Loops asked the dashboard's list of bags, which is cut at 32 for each shard, and took an incomplete list for a yes.

**Fix.** A count that finds no match now says whether the pattern's bags have had a job, from the tallies of its own shards. A shard with 1,024 tallies may not know.
That, like an incomplete list before cluster version 3, is an error with its own message. A loop goes on waiting for a shard that is silent.

**Tests.** `TestALoopLearnsFromItsShardsWhetherItsPatternHadAJob`, and Python's `test_many_other_bags_do_not_hide_whether_a_pattern_had_a_job`.

**Cost.** A new key `past` in answers. An empty count of an open pattern reads the shard's tallies. A worker that starts after its campaign has ended fails if the cluster cannot tell.
