# 93. A copy of a cluster's folders mixed its history into the original

**Found by** a tester who followed the servers' leads.

**How it showed.** A `dev` folder was copied for a rehearsal, and started on other ports beside the original. The original then held tuples of the rehearsal, and lost up to 95 of its 100 jobs.

**Cause.** Starts tell one copied node from its original. Three copies vouch for each other, and write a second history under the original's cluster ID, terms and indexes.

**Fix.** `dev` records its folder's inode and path. In a copy it gives all nodes a new cluster ID before any starts, and mirrors of their own, so the two clusters are strangers to each other and to each other's clients.
The catalog's log keeps the old ID, which each node replaces as it adopts a version. Any node also refuses to start while another process holds its mirror, which stops a copy that `serve` starts beside its original.

**Not covered.** Copies of a majority that `serve` starts on other machines, or with another `--memory-dir`, are exactly what moving all nodes at once looks like. These were considered, and not built:

| Idea | Why not |
|---|---|
| A new cluster ID whenever all addresses change | Under Slurm they change with every job, and workers follow by the ID. |
| Copies agree on a new ID among themselves | A copy cannot know whether the others are coming. Started one by one, they still take over from an original that restarts. |
| Copies do not vouch for copies | Moving all nodes then needs `node vouch`, and whoever gives it for a rehearsal has the same two histories. |

**Tests.** `cli.TestDataFolders`, in "a copied cluster" and "a copy of a running node".

**Cost.** A `dev` folder that moves to another file system also becomes a new cluster, with the same tuples. `identity` has the optional key `separated`, and `dev` writes `shardline-place.json`.
