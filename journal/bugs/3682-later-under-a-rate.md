# 3682. Under a rate, jobs that said "later" seemed to take every start

**Found by** the fixer of the dashboard's faults, as a lead.

**How it showed.** Under a rate of two a second, two jobs asked again and again to run after 0.1 s, and four fresh ones waited.

**Cause.** This is the documented order, and it has a bound. A job that comes back is served before the rest of its bag, 16 times in a row at most. On real processes each of the two started 17 times, and then all four fresh jobs ran.

**Fix.** The code is unchanged, and the manual now states the bound. Sending such a job to the back at once would put it behind millions in a large campaign.
