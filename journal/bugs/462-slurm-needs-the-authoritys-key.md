# 462. A Slurm server never started once `ca.key` had been put away

- **Found by** the tester of the promises that had no case.
- **How it showed.** After the key was taken off the shared folder, as `credentials create` advises, the script exited with 2 at every start. Release 0.2 does the same.
- **Cause.** The script records its address with `credentials renew --addr`, which read the key before it did anything.
- **Fix.** Without the key, that command still gives the connection files the addresses, says that the certificate was not renewed, and exits with 4. The script accepts that code if the key is gone.
  To skip the command would have left workers with old addresses, and an exit with 0 would hide a failed renewal from an operator.
- **Test.** `server.TestASlurmServerMovesWithoutTheAuthoritysKey`.
- **Cost.** Without the key, the certificate gains no new hosts, which only curl and browsers check, and is not extended.
