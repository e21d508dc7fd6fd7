# 1387. What still waits behind a result that a full disk has refused

The last job [no longer does](../bugs/1387-report-waits-behind-a-refused-result.md). A report stays in its outbox until there is room, however. So a `wait` for the members goes on, and their finishes stop once the stalled outboxes are full. The stages of a recount do not overtake, and neither does any report behind one. All go on when there is room.

`bugs/reported/left/1387_wait_for_members_behind_a_refused_result.py` shows the first.
