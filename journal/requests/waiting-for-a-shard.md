# Writes that wait for a shard

## The problem

A write for a shard that is down must wait somewhere, and so must a finish whose results go there. Memory is bounded at the gateway and in the outbox. Refusing such writes ended workers, and keeping them stopped the healthy shards.

## What was built

- **A stall.** A leader whose deliveries to one shard have got nowhere for a second tells the calls that wait for them. The link then counts those as stuck, and not as on their way.
- **A standby.** Past its share, a gateway drops a write and keeps its slot. A small call waits at the shard in its place, keeps its claims from running out, and is answered when the wait is over.
  The client is then asked for the same request again. A leader past its own share turns a `Settle` into the same standby, and the gateway sends that again.
- **A carrier.** The gateway that hears of a stall tries to deliver the messages itself.

## What was weighed

None of these was built, so there are no measurements of them.

| Option | Why not |
|---|---|
| A notice for every settle that has messages | Every job would pay for it, and a slow destination would no longer slow its writers down. |
| Clients resend after a pause | 700 writes of 1 MB every 2 s are 350 MB/s, at a node that takes in large frames at 16 MiB/s when it is short of memory. That is the delay of bug 173 again. |
| Sending standbys' clients to other nodes, like any that wait | The same traffic. One moves every 200 ms, in case only this node is cut off. |
| The leader keeps the settles that it holds back | It would hold the shares of all gateways together. |
| Only the gateways bound the outbox | They forget a call when its worker dies, and the outbox does not. |
| Relays of several hops | They need a new header, a search for routes, and a way to find a leader none of whose replicas is in reach. |
| Handing the shard to a better placed replica | The balancer hands it back, and no replica need be better placed. |

HTTP requests get no standby, since their copy is in the node's own memory.
A library of 0.2 cannot be asked to resend, so its finishes past the share are kept and count as backlog, as they did in 0.2. Holding back only that connection would leave memory to grow with the number of workers.

## What it does not cover

`shardline work` with `--keep-max`, `--keep-min` or `--add` also needs the shards of its notices and of the bag with the other kind of number, and waits for them. Going on without them could leave the best tuple split when the campaign ends.
