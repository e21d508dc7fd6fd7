# 1161. A member comes back after its last job has appeared

- **Found by.** The fix of bug 901, which leaves it.
- **How it shows.** A take removes a group's last members, and puts them back more than 3 s later. The last job has appeared by then. A drain's put-back is a plain `out`, so by reading, its members leave their group at once.
- **Cause.** A take can be undone for a day, and a taker that has gone away sends no receipt. The shard cannot tell it from one that will undo.
- **What is left to try.** Libraries could keep a take's hold alive as they do a claim. That would cover slow callers, but not an undo by ID after the taker's death, and not the libraries of 0.4.
- **Case.** `bugs/reported/found/1161_late_undo_of_a_member.py`.
