# Requests that outlive their space

## The problem

An HTTP path names a space, and a name passes to a new space when that is emptied or made anew. A try that waits at a frozen node can so act on the next campaign ([3133](../bugs/3133-late-setting-passes-an-emptying.md), [3134](../bugs/3134-late-cancel-passes-an-emptying.md), [3138](../bugs/3138-move-goes-on-into-a-later-space.md)). The libraries send the space's ID, and are not affected.

## Options

None of the rejected ones was built. The first was taken up again for [plain requests](#plain-requests).

| Option | Verdict |
|---|---|
| The node judges by when the request may have arrived | Rejected. A proxy can hold a request for any time, and the node sees none of that. |
| Request IDs outlast an emptying | Rejected. They would never be freed, and a campaign that is run again with the same IDs would silently do nothing. |
| Every write and take must have `space_id` | Rejected for now. It ends the whole family, but breaks every HTTP program, and the first `curl` would need a lookup. |
| A request names its space by what it has anyway, and otherwise by `space_id` | Chosen. Claims, cursors and versions cost the caller nothing. `space_id` is required where one late request can delete a campaign: in a cancel without a cursor, an emptying and a drop. |

## Plain requests

A take, write or move with no `space_id`, claim or cursor could still reach the later space ([3152](../bugs/3152-late-plain-request.md)). The first option above was rejected too soon. It cannot see into a proxy, but a request that waits for a frozen or cut-off node lies in that node's own socket, also behind a proxy.

**Such a request may only reach a space whose ID the node knew before the request arrived.** IDs only rise, and an emptying gives out a new one, so one number says all that the node knew. The node marks each socket with it whenever it finds that socket empty, the port's queue of connections included, and input keeps the mark that it came after (`socket/arrivals.go`). No clock takes part. The refusal is status 503, which callers already repeat, and a caller that was answered elsewhere has nothing to repeat.

That alone would refuse a program that empties a space at one node and at once writes at another. So the making or emptying of a space is answered only when the other gateways know the new ID, or have been silent for half a second. Safety does not rest on that wait. [late_requests.pml](../../models/late_requests.pml) holds in 5,099 states.

| Option | Verdict |
|---|---|
| Refuse only a caller that has hung up | Not enough. One that repeats a request elsewhere may leave the first connection open, and so may its proxy. It is used as well: the input of a caller that has left only counts as later than its connection's start, since its system goes on sending after a cut. |
| Note what the node knows when it reads the request | Wrong, as the model's `MARK_AT_READ` shows. A node that thaws may read the catalog's news first. |
| Mark from the emptying's note in the catalog, with no wait | Mostly early enough, but a busy node would refuse by chance, and a dropped name leaves no record. |
| Refuse an ID that the name's last space has answered | Rejected. It would cover a proxy too. But the manual says that an emptying deletes request IDs, so a script that is run again with `load-1` would be refused in calm use, each second time. A write without an ID, or whose caller gave up, would still get through. |

**What it costs.** Making or emptying a space takes one more round trip, and half a second while a gateway is down. A socket is polled before each blocking read and each accept, which is two or three more system calls for an HTTP request, and none for a library's after its greeting. A node refuses plain writes that came while it had not heard of their space, which a caller without retries notices after a freeze, a cut or a start. A plain `in` or `claim` that waits while its space is emptied now always ends, where it could go on in the new space by chance. A gateway of 0.6 does not wait for the others, and a large cluster only waits for its gateways.

## What is left

A try that is held **outside** the node, by a proxy or the network, and whose connection is still open or is made afterwards, reaches the later space. A take then keeps its tuples under an ID that nobody asks for. The case is `bugs/reported/left/3152_proxy_holds_a_take_for_a_later_space.py`, and the model's `PROXY` shows it too.

No server can fix that for plain requests. In one history a proxy holds a try of request R while the caller repeats R, gets its answer and empties the space. In the other no try is held, and the caller sends R again after the emptying, as the first request of a new campaign. Every node gets the same bytes at the same moments. The first R must do nothing, and the manual promises that the second runs. Only something in the request can tell them apart, which is `space_id`.
