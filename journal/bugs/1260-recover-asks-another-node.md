# 1260. With a connection file, `recover` gives up running nodes

- **Found by.** The tester of the operator's tools.
- **How it showed.** A firewall kept the operator from three of five healthy nodes. `recover --accept-loss` succeeded, and left 384 of 500 tuples.
- **Cause.** After a failed dial, the connection to one node learned the file's other addresses, and another node answered. So the guard against unreached nodes never fired.
- **Fix.** `Config.Only` drops every other source of addresses.
- **Test.** `TestRecoverAsksNoNodeInPlaceOfAnother`.
