# 2342. A wrong `--after` outlasts its worker

A link between stages lasts until its space is emptied. If a worker named a bag that never empties, such as a parameter or its own results, every later loop and `wait` for its pattern waited for ever, and did not say for what.

**What is fixed.** A `wait` names the stages that workers have added, once it finds work in one. The tests are `TestAWaitNamesAWrongEarlierStage` and `test_a_stage_that_one_loop_has_named_holds_the_others_and_a_wait_names_it`.

**What was undone.** For a while only a loop's own `--after` said what feeds its pattern, so that the corrected worker ended. But a worker without the flag then succeeded with work left ([3760](../bugs/3760-worker-without-after-leaves-early.md)).

**What is left.** That `wait` is still held, and so are the corrected worker and the loops of later stages, which do not say why. A parameter looks just like a stage whose workers have yet to start. The fix is probably a command that removes a link. The case is `bugs/reported/left/2342_wrong_after_holds_a_later_wait.py`.
