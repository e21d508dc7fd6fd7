# 508. A link that had reached the wrong node was kept

- **How it showed.** Two of three nodes restarted with each other's IP, and their names followed 5 s later. Nothing was served in the next 90 s.
- **Cause.** The wrong node sent receipts like any other, so the link was never replaced and the name never looked up again.
- **Fix.** A listener closes a connection after 1 s if it was dialled to another address. A dialler replaces one over which its member does not answer, which also covers listeners of 0.3 (`peer/strays.go`).
- **Rejected.** Refusing such a connection. `--join` may give any name, and a node learns from stray messages that it has a lost member's place.
- **Test.** `peer.TestANodeEndsALinkThatWasMeantForAnother` and `TestADoubtedLinkIsReplacedWithoutAFault`.
- **Cost.** A joiner that uses another name than the advertised one dials again each second until it has joined.
