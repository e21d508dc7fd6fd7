# 371. `dev` refused its own folder of 0.2 at its former port, if it had `--advertise`

**Found by** the tester of accepted losses and copied folders.

**How it showed.** Another node had joined `dev --nodes 1 --port 8200 -- --advertise localhost:8200`. After the upgrade, the same command was told to use its former port.

**Cause.** The fix of 356 compared the address that the node had advertised with the one at which `dev` has it listen.

**Fix.** A node also stays in its place if its `--listen` and `--advertise` are those that its folder has saved (`localcluster/saved_flags.go`).
To compare only the ports was rejected, since a copy that advertises another host would then take over its original.

**Test.** `localcluster.TestANodeStaysOnlyIfItListensAndAdvertisesAsBefore`.

**Cost.** A copy that is started with its original's very flags looks like an upgrade, now also with `--advertise`. That is open in [93](93-copied-cluster.md).
