# 3760. A worker without `--after` succeeded while its earlier stage ran

- **Found by** the tester of the fix of [2342](../open/2342-wrong-after-outlasts-its-worker.md). No release had it.
- **How it showed.** A stage had one worker with `--after`, which was preempted, and one without. That one exited with 0 when one of three scores was there.
- **Cause.** The fix had a loop ignore the stages that other workers had named for its pattern.
- **Fix.** That part is undone, with the key `is_worker`, so the rule is that of release 0.6 again. Ignoring those stages only for a loop that names some itself was rejected: of two workers that name different stages, each would still leave early.
- **Test.** `TestALoopIsJudgedByTheStagesThatOtherWorkersHaveNamed`.
- **Cost.** A wrong `--after` holds the corrected worker again.
