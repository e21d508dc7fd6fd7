# Requests that outlive their space

## The problem

An HTTP path names a space, and a name passes to a new space when that is emptied or made anew. A try that waits at a frozen node can so act on the next campaign ([3133](../bugs/3133-late-setting-passes-an-emptying.md), [3134](../bugs/3134-late-cancel-passes-an-emptying.md), [3138](../bugs/3138-move-goes-on-into-a-later-space.md)). The libraries send the space's ID, and are not affected.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| The node judges by when the request may have arrived | Rejected. A proxy can hold a request for any time, and the node sees none of that. |
| Request IDs outlast an emptying | Rejected. They would never be freed, and a campaign that is run again with the same IDs would silently do nothing. |
| Every write and take must have `space_id` | Rejected for now. It ends the whole family, but breaks every HTTP program, and the first `curl` would need a lookup. |
| A request names its space by what it has anyway, and otherwise by `space_id` | Chosen. Claims, cursors and versions cost the caller nothing. `space_id` is required where one late request can delete a campaign: in a cancel without a cursor, an emptying and a drop. |

## What is left

A late take, write or move without `space_id` or a cursor still reaches the later space. A take then keeps its tuples under an ID that nobody asks for.
