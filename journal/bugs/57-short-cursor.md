# 57. A shortened scan cursor crashed every node

- **Found by** the reviewers of the request path and of storage, each alone.
- **How it showed.** A read-only token repeated a scan that had a range on its first field, with the end of the cursor cut off. Each node that got the request panicked.
- **Cause.** `command.ReadCursor` checked only that the signature had a first field. `Pattern.Admits` then read eight bytes of it, on the loop.
- **Fix.** `Signature.IsValid` checks every kind and the key's length, and `ReadCursor` also checks the priority. The gateway checks a cursor in `Prepare`, off the loop, and a leader
  checks it again, since gateways of earlier releases do not. The server turns a panic in `Prepare`, which is pure, into a refusal and an error in the log. It does not recover in a turn,
  where an entry could be left half applied. The recovery is not in `Prepare` itself, so that fuzzers still see such a panic.
- **Tests.** `TestCursorThatIsCutShortIsRefused` in `gateway`, and the seeds of `FuzzCursor` and `FuzzRequest`.
- **Cost.** None.
