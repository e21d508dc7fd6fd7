# HTTP as an ordinary client

The handler could have called the gateway directly. It runs over `internal/client/session` and an in-process
connection instead, so tokens, cancellation and back-pressure have one implementation. The direct form
was not built. The price is one more encoding of each request.

`BenchmarkOutAndIn`, three nodes on a 32-core machine with a load average near 70 from other work:

| Clients | Tuples per request | Tuple operations per second |
|--:|--:|--:|
| 1 | 1 | 515 |
| 256 | 1 | 21,600 |
| 1 | 10,000 | 806,000 |

One client is bound by consensus: a Python `out` over the binary protocol took the same 2 ms. In large
batches, parsing JSON costs 1.4 µs a tuple and printing it 0.35 µs.

A take can win just as its client hangs up. The handler puts the tuple back if the request's context
has ended or the reply cannot be flushed, since in both cases the client cannot have a whole reply. A
client that only shut its sending side looks the same and may still read, so it is sent an error rather
than the tuple. A reply lost after the flush is beyond the node's knowledge, and needs an `id`.

Bodies are taken apart key by key rather than decoded into a struct, because `encoding/json` accepts a
repeated key and a wrongly cased one, and turns invalid UTF-8 into U+FFFD, which would merge two IDs.
