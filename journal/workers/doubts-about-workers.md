# Whether a silent node's workers count as gone

Two questions walk a pattern's claims, both through `order.LiveClaims`. They differ in `check`, which makes a worker gone if it could be at a node that does not answer. That looked like a slip, and is right.

| Question | With `check` | Why |
|---|---|---|
| Has a lone slot company? | Yes | Company lets it run ahead of its results, so a doubt must keep the order. |
| How old is the oldest run? | No | A long run elsewhere spares a failed job its try. With `check`, one silent node, or any large cluster whose workers stay at a node that is no gateway, would cost good jobs their tries. |

Without `check`, a dead worker's claim can count as a long run. That only puts a try off until its lease has run out. Python's `oldest_run` asks in the same way.
