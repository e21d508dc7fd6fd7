# 39. A late parameter parked a job that never ran

**Found by** the reviewer of the clients.

**How it showed.** With `--time-limit`, a parameter that came 50 s late left its job parked with "the claim ran out".

**Cause.** A claim's maximum age runs from the claim, and loops waited for reads without a bound.

**Fix.** A job with a maximum age waits for its reads, or for its turn as a suspect, for a quarter of that age or one lease, whichever is less. It then goes back at no cost.

**Tests.** `TestALateReadCostsAJobWithAMaximumAgeNoTry`, and Python's `test_a_late_read_costs_a_job_with_a_maximum_age_no_try`.

**Cost.** One release and claim for each such wait.
