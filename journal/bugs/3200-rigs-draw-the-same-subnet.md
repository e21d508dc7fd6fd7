# 3200. CI failed by chance

- **Found by** a reviewer, in a run of 8aa5356f.
- **How it showed.** Two parallel scenarios of the fault check failed with "address already in use".
- **Cause.** Each rig drew one of 65,024 loopback subnets, and its nodes listen on a fixed port.
- **Fix.** A rig holds a UDP port in its subnet, and takes the next subnet if another has that.
- **The same mistake elsewhere.** The tests' S3 server took eight ports from the kernel and gave them up before it listened, so any outgoing connection could get one. It now uses the reserved ports of `localcluster`. The other tests already did, or keep their listeners. The second checker has fixed addresses, and is not part of CI.
- **Another chance failure.** `TestAnInstantDoesNotBuildOnADamagedLayer` once failed with "is in use by another backup". A folder's lock ended with its descriptor, which a child shares between its fork and its exec. It is now unlocked first.
- **Tests.** `rig.TestRigsThatDrawTheSameSubnetGetDifferentOnes` forces the collision. `storage.TestAFolderIsFreeAfterItsReleaseWhileChildrenStart` fails without the unlocking.
- **A third.** `storage.TestBuckets/false` failed once in a whole run, when the real S3 server took over 10 s for a new client's first request. That limit is for wrong addresses, and has its own test, so these tests now allow the usual silence. Why the server was slow is only inferred from the load.
