# 3090. One 404 makes a drain lose a whole part

**Found by** a tester who worked from other systems' documents.

**How it showed.** A gateway answered the first request after a commit with its own 404. The drain exited with 0, its part kept its hidden name, and the next drain deleted that.

**Cause.** The library turns any 404 into `NoSuchKey`, and `Move` took that for a move that was already done.

**Fix.** One transport checks every reply for S3's evidence (`storage/evidence.go`), and a reply without it is repeated. A HEAD's 404 has no body, so a GET confirms it. `Move` copies first. SeaweedFS answers a GET of a folder with an empty object, so an empty answer does not overrule the HEAD.

**Tests.** `storage.TestBuckets/false`, and `cli.TestBuckets/404s`, which puts the reply at each request of a load, a drain and a backup.
