# Reads beside steering

A long read walks bags in steps, and moves, updates and promotions take tuples across its place. It must see each tuple that stays once, and end while steering goes on.

| Option | Verdict |
|---|---|
| Count the moves, and start again or fail when the count changes | Not built. It never ends under steady steering. It serves only when a scan has lost its view. |
| Pin a snapshot of the store | Not built. Recent tuples are only in memory, and a drain beside an export would pin all that it takes. |
| A view with tails and copies for every read | Built for scans only. Their pages may be repeated or come in any order, so nothing can be forgotten early. |
| Correct the result as changes happen | Built for `count` and `top`, which stay with their leader and know just what they have passed. They keep no copies, and never hold a move up. |

A count adds what is stored behind its place and subtracts what is removed there, so it is exact at its last step, when it reads the claims. `top` cannot take back a tuple that it has ranked, so it hides later tuples,
and ranks a replaced one at once if it has yet to reach it.

A view needs few tails: a bag that is empty when the view opens goes on above the shard's count of appended tuples, which hides all its tuples. So tuples with a bag each cost nothing.

A view lasts 10 idle minutes, since a program may work on one page for long. Views are filed by bag, so those that are left behind cost other bags nothing.

An export does not read ahead into a temporary file. A bag can be larger than the client's free disk, and a slow reader matters only if more than the views' memory is moved meanwhile. It then fails with `scan_lost`.

The first test of scans found that the hook for updates sat on the wrong one of two removals. Both now go through `removeReplaced`.
