# 288. HAProxy hides a caller that has gone

An unnamed take lost a tuple if its caller hung up behind over 16 KiB of pipelined requests, or its machine had just died. A take with an `id` is safe.

## Why

The node may undo a take only if it knows that the caller has not got the tuple. So it needs a sign from the caller's machine after the commit, and a proxy that acknowledges for its callers passes on none.
[HTTP takes](../requests/http-takes.md#what-haproxy-still-hides) has the first attempt.

## The second attempt

The node can still provoke a sign by sending something harmless first. That was tried once each with HAProxy 2.6.12, between a scripted server and a scripted caller.
The caller either hung up behind 40 KiB of requests, or had its packets dropped. The table says what the server saw within a second or two.

| Option | The hang-up | The dead machine |
|---|---|---|
| Nothing, or `option httpclose` | Hidden | Not tried |
| One `100 Continue` | Hidden | Hidden |
| Two, 0.2 s apart | Seen: the first draws a reset, and HAProxy notices when it writes the second | Hidden |
| The reply's head, and then blanks until the buffers are full | Seen | HAProxy acknowledged 230 kB that nobody received |
| The same, with `tune.sndbuf.client` and `tune.rcvbuf.server` at 4096 | Seen | It acknowledged 86 kB |

None is used.

- Interim replies give only a negative sign, which comes a round trip later. The node does not know that time, so it would guess a pause, and add it to every take that has waited. Not every client expects such a reply either.
- Blanks give a positive sign once more are acknowledged than the proxy can hold. But that amount depends on another machine's kernel and settings, and every waiting take would carry hundreds of kilobytes.

## The fix

Since no sign can be had, the node refuses an `in` with no `id` if a header says that it came through a proxy (`httpapi/proxy.go`), and the HAProxy file sends such a header.
Refusing every unnamed `in` was the other option. It would have broken direct callers, whose hang-ups the node does see.

A proxy that sends no such header still hides its callers. An unnamed `inp` is still served, since it does not wait, and so risks only the reply that any final take risks.

The tests are `httpapi.TestAWaitingTakeThroughAProxyNeedsAnID` and `server.TestHAProxyHasATakeWithNoIDRefused`.
