# 3008. A step that a scheduler had cut short was saved

- **Found by** a tester of saves.
- **How it showed.** A program got SIGTERM, and its worker 0.3 s later. The job saved half of the output in between, and the resumed run stored 90 of 100 lines.
- **Cause.** The signal grace held back only endings.
- **Fix.** It holds saves too, whenever it would hold the job's ending (`progress/held.go`). A held state is dropped if the worker is stopped. The holding is in the run and not in the worker, so that a flush before a failure waits for it. Two states are held, since with only the newest a job that saves twice a second would never get one through.
- **Test.** `progress.TestAStateIsDroppedIfTheWorkerIsStoppedWithinTheGrace`, two cases of `cli.TestCaptures`, and `test_only_a_save_that_follows_a_program_is_held`.
- **Cost.** Such a job's saves are stored a second later, also at a notice. `save --wait`, and a put after a save, take that second. A stop loses the saves of its last second, also a good one that answers a scheduler's signal which the worker gets later.
- **What is left.** A save after the worker's own stop is trusted, since saving on SIGTERM is a promise.
