# The members of a group are never taken

## The problem

A take can be undone for a day, and a group cannot wait that long for each taken member. Release 0.5 held the group until the taker confirmed, with a keep-alive from its gateway, a notice from Python, and timers of 3 s and a minute. A later undo still put a member beside its last job (bug 1161), and no timer could mend that.

## The options

| Option | Why not |
|---|---|
| Refuse only takes that can be undone | Named takes would work and unnamed ones not, which is hard to explain. A taken member also ends with no result, which is seldom meant. |
| Let takes pass over members | A probe would say "none" while a match exists. |
| Refuse at the leader | A take whose picked tuples have gone gets another one as it is applied, which the leader has not seen. |
| **Refuse every take of a waiting member as it is applied** | Chosen. |

A cancel was a take like any other to the cluster, so it now says `discard`, and is logged as the move to no space that cancels in steps use. It first had a command kind of its own, which that made needless. The cancel of a 0.5 library cannot be told from a take, and is refused once it meets a member.

The refusal does not use up a request's name. Otherwise a drain that met a member could never be resumed.

## What is left of the hold

Replicas still apply version 5's logs as they did, and the start of version 6 sends every report that waits. No leader of this release has a timer, so during an upgrade a group may wait for that moment. Sending the reports at once instead would have brought the early last job back for as long as the upgrade lasts.
