# 2342. A wrong `--after` outlasts its worker

A link between stages lasts until its space is emptied. If a worker named a bag that never empties, such as a parameter or its own results, every later loop and `wait` for its pattern waited for ever, and did not say for what.

**What is fixed.** Only a loop's own `--after` says what feeds its own pattern, so the corrected worker ends. A worker without the flag may therefore leave early, as in release 0.5. The review proposed that a loop should follow no link at all, but then a third stage would no longer wait for the first. A `wait` names the stages that workers have added, once it finds work in one. The tests are `TestAWrongEarlierStageHoldsUpNoLaterWorkerAndAWaitNamesIt` and `test_a_wrong_earlier_stage_holds_up_no_later_loop_and_a_wait_names_it`.

**What is left.** That `wait` is still held, and so are the loops of later stages. A parameter looks just like a stage whose workers have yet to start. Letting a later worker's links replace the earlier ones would end campaigns early where one worker is started without `--after`. The fix is probably a command that removes a link. The case is `bugs/reported/left/2342_wrong_after_holds_a_later_wait.py`.
