# 3000. A broken machine deletes healthy jobs' saves

- **Found by.** A tester who began from what the journal admits.
- **How it showed.** A replacement machine that lacked a program failed three long jobs again and again. All three started from step 0 afterwards.
- **Cause.** The shard dropped a job's state before its last try, on the guess that the state was what killed it. Any wrong blame therefore destroyed confirmed work, and parking can be undone while that cannot.
- **Fix.** From cluster version 7, no failure deletes a state. The job is parked with it, and the error names `requeue --afresh`. A state that cannot be loaded now needs that command.
- **Tests.** `TestAStateThatKillsItsJobIsParkedWithItAndTheErrorSaysWhatToDo` in `test/`, and the machine's script "a job that fails without advancing keeps its state to the end". The checker's workload `resumes` no longer accepts a fresh start.
