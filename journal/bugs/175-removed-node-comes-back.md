# 175. systemd brought a removed node back

**Found by** the tester of the operator's tools.

**How it showed.** The shipped unit started a removed node every two seconds. Once its folder was wiped it joined again, and got replicas.

**Cause.** Removal ended `serve` as a failure.

**Fix.** It exits with 0. A code of its own was rejected, since units that are installed already and other supervisors would go on restarting it.

**Tests.** `server.TestARemovedNodeExitsWithZero`.

**Cost.** None.
