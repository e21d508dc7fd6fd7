# 1186. A capped bag is claimed during `space empty`

- **Found by.** A record of requests under faults.
- **How it showed.** A claim of a capped bag succeeded just after its space was emptied.
- **Cause.** A leader learnt of the new ID's cap at a tick, or at an `out` if its catalog was new enough.
- **Fix.** That of bug 915: a leader follows the catalog before each call, and holds a claim whose space is newer than its catalog.
- **Test.** `sim.TestAnEmptiedSpaceHasItsCapAtOnce`.
