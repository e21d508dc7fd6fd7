# 1179. A chunked upload waits on an idle node

- **Found by.** A tester of the servers' fixes.
- **How it showed.** On a node of 128 MiB, each upload of 100 kB without a length took 3 s.
- **Cause.** Bug 1021's fix awaited room for the largest body.
- **Fix.** Such a body waits once it has been read, for its own size.
- **Test.** `httpapi.TestABodyOfUnknownLengthAwaitsOnlyTheMemoryThatItTakes`.
