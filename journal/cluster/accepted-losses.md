# Accepted losses

This is how release 0.3 accepted a loss. [Recovery](recover.md) has replaced it, and keeps its skip of terms and its `Renumber`.

**Problem.** `node vouch --accept-loss` takes a group back in time. Other nodes and shards remember the lost time, by numbers that the group would use again.

## The catalog

| Option | Outcome |
|---|---|
| Rebuild from the newest copy, in place of vouching | A confirmed change may be in a remaining log and in no copy. The command promises to keep that. |
| Skip versions within the same group | The group's indexes and replica IDs would still repeat, and the copies know those too. |
| Elect a leader, and have it rebuild from its copy | A deposed leader and its successor could begin two generations, and one would later undo the other's changes. |
| **Elect a leader, and have it log the next generation** | Chosen. The old log decides on one successor. |

The leader must know that it follows a loss, also after restarts, and whichever node was vouched for. Its term says so: the command moves the group to the upper half of its generation's terms.
Such a leader confirms no read and takes no change. It asks every member for its copy, so it loses only what no running node has heard of.

I had not seen that a snapshot from before a generation has no replica of it. The case of bug 374 showed that. The command then founds the next generation directly, if most of the catalog's voters answer.

**Limits,** which `rebuild-catalog` shares. If every node that answers has forgotten a generation, only the clock puts the next one after it ([451](../bugs/451-forgotten-generation-wins.md)).
And the newest copy is the one with the highest version, even if a remaining log ends in entries that were never confirmed.

## The shards

| What others remember | What keeps it from repeating |
|---|---|
| A leader's term | A skip by the clock ([348](../bugs/348-accepted-loss-takes-terms-back.md), [374](../bugs/374-third-accepted-loss.md)) |
| The numbers of messages between shards | [404](../bugs/404-accepted-loss-drops-later-finishes.md) |
| A bag's version | [405](../bugs/405-gateway-serves-a-lost-tuple.md) |
| A claim's ID | It is random |

One thing is suspected from reading, and was not tried: nothing deletes the tuples of a space that the catalog has forgotten or retired, if a shard still has them.

## Replicas of the lost time

A node that the group added in the lost time keeps its replica, and may be given the same ID again ([430](../bugs/430-learner-of-the-lost-time-stops-shards.md)) or a lower one ([429](../bugs/429-learner-of-the-lost-time-blocks-moves.md)).

| Option | Outcome |
|---|---|
| Give out IDs above the lost time's | An ID is an index, and every proof of a removal compares the two. The log would have to skip indexes. |
| Delete each replica that meets a leader from after a loss | That deletes the best remaining replica too. |
| **Compare terms, which the loss has skipped** | Chosen (`consensus/lost_time.go`). |

A replica is deleted only on proof: the leader has another term at an index that it has committed, or a checkpoint from after the loss lists an earlier replica on its node.
Until it commits something after the loss, it is credited only with what was compared. Raft would acknowledge its commit index unseen, and a heartbeat's response its applied index.

Such a replica also remembers members that never were. It could delete a sound replica by telling it of its removal or by addressing a higher ID on its node, and could name the wrong voters to one in doubt. Each is now ignored across a loss.
