# Tags for versions of code

## The problem

In a trial, one worker of four had an older scoring module, and 48 of 200 results were wrong without any error. Nothing showed which code had run.

## Decisions

None of the rejected options was built, so none has figures.

| Question | Chosen | Rejected |
|---|---|---|
| Where does a tag travel? | In the lease. So it is stored with the claim, reaches a save without a field of its own, and serves HTTP too. | In the connection's greeting. One connection may carry several loops, and a shard does not see greetings. |
| How does a bag keep others out? | At the second gate, just before a pick is logged, as a quota refuses claims. | As a pause that depends on the asker. Each tag would need its own group of waiters in the leader and its own pool in the gateway, and the worker would learn nothing. The price of the choice is that a pattern which covers several bags can be held up by one of them. |
| Does a refused worker leave? | It waits, says why, and counts as idle for `--exit-when-idle`. | Leaving at once. One mistyped `--require-tag` would end a whole fleet. |
| What becomes of a save with another tag? | The job is parked with it, and the two kinds of requeue are the user's two answers. The machine refuses to read or replace it, so no interface can get round that. | A new area or a new command for the answer. Parked jobs already have lists, counts, and an exit code. |
| Does a derived tag hold a save back? | No | Editing a comment would park every running simulation. |
| Where does a record keep it? | In the host's field, after a mark | A further field. Records are tuples whose shape 0.5's manual gives, so a new shape would hide them from every existing export. |

Python's tag is a hash of text, and not of bytecode, so that it is the same under every version of Python.

## Limits

- A job that an outdated worker holds when the requirement is set still finishes, and its result counts.
- A bag with a key cannot require a tag, since `bag set` does not take it.
- The last error of a worker lives in its node's memory, so a restart of that node forgets it.
