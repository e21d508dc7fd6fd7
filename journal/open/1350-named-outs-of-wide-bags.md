# 1350. Groups with a request ID never spread over a wide bag

This is what the fix of [1012](../bugs/1012-wide-outs-on-a-full-disk.md) left. A name's attempts must be entered on the shard that has its attempt 0, which for a group is that of its last job. Only a shard that is the home of a wide bag compares the two (`machine/first_attempts.go`). A named out that a full home refuses is not sent elsewhere either.
