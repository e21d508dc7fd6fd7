# 940. A wait ends beside a delayed job of the other number type

- **Found by.** The tester of the other testers' leads.
- **How it showed.** `wait` for `("job", ?float)` exited with 0 while `("job", 2)` was delayed.
- **Cause.** The check at the end of a campaign scanned only waiting tuples.
- **Fix.** Go and Python scan the delayed ones first, which include groups' last jobs.
- **Test.** `TestWorkIsNotDoneBesideADelayedJobOfTheOtherNumberType` and `test_no_loop_ends_as_done_beside_a_delayed_job_of_the_other_number_type`.
