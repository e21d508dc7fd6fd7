# 3645. One hung `credential_process` stops continuous backups in silence

**Found by** the tester of the operator's tools and the connectors.

**How it showed.** No instant and no warning came for as long as the process hung, and all drains waited.

**Cause.** The process had no time limit, and ignored its request's context.

**Fix.** It gets a minute, as in Amazon's library for Go, and ends with its request. Requests that have waited behind it share its failure, and do not each wait a minute more. It stays in the command's process group, so that it can ask for a code on the terminal, and so its own children may outlive it.

**Test.** `storage.TestACredentialProcessThatHangsIsRunAgain`.
