# 369. After an accepted loss, nodes kept different catalogs

**Found by** the tester of the fixes of vouching.

**How it showed.** A gateway had heard of a space that was made in the lost time. After `node vouch --accept-loss`, a new space was missing, tuples crossed between two spaces with one ID, and a revoked token still wrote.

**Cause.** The catalog's group went back in time and used its versions and space IDs again. Nodes drop a version whose number they have seen, and applied later entries on top of the lost history.

**Fix.** An accepted loss of the catalog's group begins a generation, as a rebuild does (`cluster/accepted_loss.go`). [Accepted losses](../cluster/accepted-losses.md) has the design.
Changes that any running node has heard of are now kept.

**Tests.** `cluster/renewal_test.go`.

**Cost.** The catalog is back up to a second after the shards, on the voters that answer. `--accept-loss` needs every node that answers to run this release. Version 3 gains an entry that names a successor.
