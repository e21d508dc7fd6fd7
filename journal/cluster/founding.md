# Founding beside a cluster of 0.2

This is [bug 215](../bugs/215-founding-beside-02.md). Empty nodes, one with `--found`, start at the addresses of members whose replicas a cluster of 0.2 has rebuilt elsewhere. They found a second cluster.

No program on those nodes can prevent that while `--found` keeps its meaning, so there is no compatible fix. Their folders are empty, their flags name only each other, and no member of 0.2 sends anything to a node that holds nothing and has long been down.
So all that they can read or receive is exactly what they did on the day of the first founding, when they had to found.
A tester who wrote none of it listened on the three addresses for 45 s, beside three members of 0.2, and got no call.

| Way out | Why not |
|---|---|
| Have the members call | Done for every member that runs 0.3, where one is enough. Release 0.2 cannot be changed. |
| Wait longer | The call never comes. |
| Found only by a command that an operator runs once | It is safe and would close the case. Its cost is to break every service file and script that starts a cluster with `--found`. |
| Stop once an old member turns up | By then both clusters may have data, and a new cluster on an old one's addresses looks the same. |
| Have clients refuse addresses that answer for two clusters | It would narrow the wrong answer, but not prevent the founding. Not built. |
