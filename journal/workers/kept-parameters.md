# A machine keeps its parameters

## The problem

A reply has room for 16 KiB of reads, so each job fetched a larger parameter with an `rd` of its own. A thousand machines with jobs of 10 s and parameters of 200 KB ask for 10 Gbit/s.

## Options

| Option | Verdict |
|---|---|
| The client caches by pattern, and nodes tell it of changes | A claim's read would rest on a message that may be late. |
| A request lists what the client has | It does not know which parameter its next jobs need, and there may be a thousand. |
| The gateway remembers what each connection has been sent | It saves a round trip on a miss. But both sides must agree on evictions, a reconnection starts again, and the jobs of a whole batch wait behind the download. |
| The bag's version names the tuple | One change would make every machine fetch all the parameters of that signature. |
| The read is made as ever, and returns a SHA-256 of its match | Chosen. The read keeps its instant, nodes keep nothing for any client, and the cache can give no wrong answer. |

## The design

A gateway's copy of a large tuple is only its digest, unless some client needs the bytes. So a thousand large parameters fit in its table, and a job costs it one version check, as with small ones.
A digest is trusted even while its bag is changing, since a stale one costs a round trip and a fetch costs the whole tuple.

A tuple of 1 to 16 KiB still fits in a reply. It goes as a digest only once the gateway has a copy of it, so an input that serves one job costs no further round trip.

A client has one download for each pattern, which all its slots share. A read may use its result only if the download began after that read. Otherwise it asks for the digest again.
So no read waits for more than two downloads, however fast the parameter changes. A download outlasts callers that give up, or a job with a maximum age would start it again for ever.
Jobs get their own copies of `bytes` fields. Python's `jobs` and `claim` have a smaller cache for each process, without shared downloads.

When one parameter changes, the machines need it at different times, as their jobs call for it. That spreads the downloads over seconds by itself.

## Results

[The manual](../speed/earlier-figures.md#far-sites) has the runs at full size. With 200 KB, a change costs under 0.1% of the 10 s that follow it.

With 1 MB a change fills the link for 8 s, and at first that held up every reply on each machine's connection. These are single runs at a tenth of the size: 102 machines behind 100 Mbit/s,
with four parameters. Half of the jobs read the first that changes, and a quarter the second.

| A new version comes | Idle in the 10 s after each change | Idle from 50 to 140 s |
|---|--:|--:|
| On the machine's connection | 22% and 14% | 3.97% |
| On a brief second one | 13% and 5% | 1.98% |

What remains is the slots whose own job needs it. Fetching in pieces was not built: it needs a round trip for each, and the bytes at every gateway.
A first download stays on the main connection, since the client does not know its size, and so do versions under 256 KiB, for which a handshake would cost as much.

## What is left

- The first downloads are bound by the link: 15 parameters of 200 KB for 1,000 machines take 24 s at 1 Gbit/s. Only a relay at the site would shorten that.
- A change to one parameter makes each gateway fetch and hash the others of that signature once.
- A handler's own `rd` is not cached, since a program that reads many large tuples once would pay a round trip and 256 MiB for nothing.
