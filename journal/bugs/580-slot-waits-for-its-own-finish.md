# 580. A slot waits for its own unanswered finish

- **Found by** `test_work_goes_on_while_a_request_for_jobs_is_unanswered`, when `space.work` [moved to the Go loop](../python/python-new-interpreters.md).
- **How it shows.** While a loop holds no unstarted job, a slot finishes its job and claims the next in one request. If that stays unanswered, as when its shard has lost its majority, the slot runs nothing, although other shards have jobs.
  Nothing is lost, and the slot goes on with the answer. Go's `Work` [always did this](../bugs/66-loops-stall-on-a-dead-shard.md). Python's own loop of 0.3 went on after 2 s, so for `space.work` it is new.
- **Cause.** `finishInSlot` blocks, and only requests of the pipeline can become overdue.
- **Fix.** [Every finish goes through the pipeline](../workers/many-slots.md), so any request for jobs can become overdue. A loop that was told to hold no job ahead still waits, as it promises.
- **Tests.** The case "one finish" of `TestALoopGoesOnWhileARequestForJobsIsUnanswered`, and of the Python test.
