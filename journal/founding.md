# Founding beside a cluster of 0.2

Bug 215 is open. Empty nodes, one with `--found`, start at the addresses of members whose replicas a cluster of 0.2 has rebuilt elsewhere. They found a second cluster.

No program on those nodes can prevent that. Their folders are empty, their flags name only each other, and no member of 0.2 sends anything to a node that holds nothing and has long been down.
So all that they can read or receive is exactly what they did on the day of the first founding, when they had to found.

| Way out | Why not |
|---|---|
| Have the members call | Done for every member that runs 0.3, where one is enough. Release 0.2 cannot be changed. |
| Wait longer | The call never comes. |
| Found only by a command that an operator runs once | It would close the case, but break every service file and script that starts a cluster with `--found`. |
| Stop once an old member turns up | By then both clusters may have data, and a new cluster on an old one's addresses looks the same. |
