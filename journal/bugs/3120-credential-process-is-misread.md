# 3120. Most forms of `credential_process` do not work

**Found by** a tester who worked from other systems' documents.

**How it showed.** A command with quotes or without arguments was refused, and one without an expiry ran for each request.

**Cause.** The library splits at spaces, wants two words, and takes no expiry for a past one.

**Fix.** `storage/keyprocess.go` runs the command in a shell, and keeps keys without an expiry.

**Tests.** `storage.TestEachFormOfCredentialProcess`.
