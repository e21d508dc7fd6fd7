# 350. A stage that did all its jobs failed if its `--after` was narrower than the upstream workers' pattern

- **Found by** the tester of the last fixes of files and workers.
- **How it showed.** The second stage of one target among 100 ended with "never had a job".
- **Cause.** Since bug 253's fix, a shard cannot tell the past of a range, of two values, or of a field with over 64 values, and a loop took that for an error.
- **Fix.** Where the cluster cannot tell about an earlier stage, the loop's own jobs speak for it. A shard that has kept all values of a field now answers "none" for another, so a misspelt value is still found there.
- **Not chosen.** Remembering the stages that were seen waiting would still fail a worker that starts after its upstream has ended.
- **Tests.** `TestAStageMayFollowAPartOfWhatOtherWorkersDid`, and its twin in Python.
- **Cost.** As in 0.2, a misspelt `--after` goes unnoticed if the cluster cannot tell and the stage has had jobs. The values of jobs that finished before cluster version 3 are not kept, so a stage that follows only those may still get the error.
