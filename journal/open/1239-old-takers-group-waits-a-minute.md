# 1239. A group waits a minute if the node of a 0.4 taker dies

- **Found by.** The simulation, once its group client no longer confirmed every take.
- **How it shows.** A library of release 0.4 gets a member, and its node dies within 3 s. The last job comes a minute later, instead of 3 s. Nothing is lost or early.
- **Cause.** Since the fix of [bug 1161](1161-late-undo-of-a-member.md), only the gateway knows that this taker never confirms. Without its report, the shard waits as for any lost taker.
- **To try.** Log with the take that its taker does not confirm, and have the leader end such a hold after 3 s. That needs a new kind of command and a stored mark. Then let `takeForGood` in `sim/fanin.go` confirm only if its client `confirms`. Today 7 of 60 seeds are stuck that way.
- **Case.** `bugs/reported/found/1239_old_takers_group_waits_a_minute.py`.
