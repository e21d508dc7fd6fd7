# 493. A node that was reinstalled under another name never got its large shards

- **Found by** the tester of the operator's tools. Release 0.2 has it too.
- **How it showed.** A node started empty on its old port, with `localhost` in place of `127.0.0.1`. Its peers lost contact with it about 45 times a second, and `node remove` of the old member timed out.
- **Cause.** The peers dialled both members' addresses, which led to one process. That kept one connection for each dialler and lane, so each new one closed the other, and broke off every copy.
- **Fix.** The greeting names the address that was dialled, and a connection replaces only one to the same address. The removal now takes 2 s.
- **Test.** `peer.TestOnlyAConnectionToTheSameAddressReplacesAnother`.
- **Cost.** One more key in the greeting, which older releases ignore. Diallers of those releases still displace their own connections.
