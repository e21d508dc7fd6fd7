# 1210. A job takes no more results after its finish refused an ID

- **Found by.** A lead from a reading of `finish_many`.
- **How it showed.** After `finish_many(jobs, id="")` had raised, `job.out` said that the finish had been sent. `finish` had the same flaw.
- **Cause.** The jobs were closed before the ID was checked.
- **Fix.** The ID is checked first.
- **Test.** `test_jobs_take_results_after_an_id_was_refused`.
