# Rotating a token under a running client

**Problem.** A worker exited at its token's revocation, though its connection file had a new one. Reading the file again is not enough.
Shards know a client by a hash of its random ID and its token's name. Under a new name, its repeated requests look new, so an `out` would run twice and a take would lose its tuple.

| Option | Verdict |
|---|---|
| End the requests in flight with `outcome_unknown` | Safe, but it fails busy clients, which are the ones that matter. |
| Allow only a new token of the same name | It needs a command that keeps two secrets valid for a while. |
| The hello names the old token | Anyone could then act under another token's client IDs, if those can be guessed. |
| **The hello shows the old token, and the catalog keeps its hash** | Chosen. The old token allows nothing, and only picks the name in the hash. |

The client checks that the welcome's ID is unchanged before it repeats anything. So a node of 0.5, or a token that is over 16 reuses of its name old, ends the client as before.

A revocation cancels blocked requests, and answers them with `unauthorized`. The client does not take that as proof that nothing happened. It repeats the same request on the next connection, and makes a new one only when that ends with `timeout`.
