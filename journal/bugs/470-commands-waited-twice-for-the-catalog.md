# 470. With the catalog down, commands on nodes and tokens took up to 20 s, not 5

- **Found by** a check of the manual. Release 0.2 has the first cause too.
- **How it showed.** With two of three nodes killed, `node drain` and `node remove` ran at once. One ended after 5 s and the other after 10 s.
- **Causes.** A node has one read of the catalog in flight, and a caller that comes meanwhile needs the next. It waited out both, 5 s each. Also, since bug 164 a token command gave each of four nodes its full 5 s.
- **Fix.** Each caller of `Cluster.Sync` has its own deadline. A token command still tries four nodes, for 1, 1, 1 and 2 s, and then gives the cause itself. Five overlapping commands each ended after 5.0 s.
- **Rejected.** Ending the second read at its oldest caller's deadline would fail the later callers early, and could leave a read no time to go round a cut link.
- **Tests.** `cluster.TestEachReadOfASilentCatalogEndsAfterItsOwnFiveSeconds` and `cli.TestATokenCommandTriesFourNodesWithinFiveSeconds`.
- **Cost.** A token command fails if every read of the catalog takes over 2 s. The bound is for a catalog that is down when the command starts: one that fails between the steps of `token create` can still cost two waits.
