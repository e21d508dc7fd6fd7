# 1213 and 1216. What a witness in the group costs

Both come from the fix of [928](../bugs/928-group-signal-stores-half-a-job.md), which stays because a wrong result is worse. These ways out were argued, and not built.

**1213.** A script that waits until it is alone in its group never ends. A signal to a group reaches only its members, and `pgrep -g` lists every member, so any witness has this.

| Idea | Why not |
|---|---|
| The witness steps out of the group now and then | It misses the signals of those moments. |
| It leaves when its entry in `/proc` is read | Without privileges, nothing names the reader. `top` and a scheduler's accounting would end the protection. |
| The witness leads the group, so that `$$` names none | That breaks `kill -- -$$`, and `pgrep -g 0` still lists it. |

**1216.** A script whose own subshell signals the group may run again. A signal names only its sender's ID, and the script may have collected that process before the witness runs. It then looks just like an outside `kill`.

| Idea | Why not |
|---|---|
| Take a sender that is gone for the script's own | `kill` from outside is the usual trigger of 928. |
| Have the witness run first | Only a privileged process can be sure of that. |
