# A second reading of consensus and membership

An independent review went through vouching, read witnesses, elections, lent turns, early greetings and the catalog.

## Bugs

| How it showed | Cause | Fix |
|---|---|---|
| A committed write was lost with one older disk of three (`TestFolderFromBeforeItsNodeJoinedWaitsToBeVouchedFor`) | A folder copied while its node waited to join has the member's ID and no replica. After a reboot it passed for a node with no past, founded its replicas again with no doubt, and elected one that was behind | Only an ID that was chosen at this very start has no past |
| `node remove` of a dead node, and a reboot of its successor, stopped a shard in 3 of 40 stages | The successor had just become the fourth voter. Two sound voters of four cannot vouch | The dead voter goes just before the promotion |
| `session.TestFrozenNodeCostsUnderASecond` failed in 57 of 2,000 runs | It froze its node at the instant of an idle ping | The test lets that ping end first. Its limits are the same, and 3,000 runs pass |

## When a dead voter should go

| Order | A reboot of the successor | Another disk is lost, and the silent node returns |
|---|---|---|
| Promote, then remove | Waits for `node vouch`, if it falls in the 40 ms between | The shard recovers |
| Remove as the copy starts | Harmless, and so is a survivor's reboot | The shard is lost, at any time of the copy |
| Remove just before the promotion | Harmless | The shard is lost, if it falls in the moment between |

The last is used only for a node that the operator has removed and that has been silent for 10 s. A rebuild keeps the first order: its node
may return, and a wait that an operator can end is better than a shard that only a backup brings back. With a reboot at every 10 ms of a
rebuild, 4 of 150 stages waited, and `node vouch` on the successor ended each.

Not tried: the successor was no voter of the membership before, so half of four may be enough for it alone. That needs a record of who was
promoted last, and a search in `vouch_members.pml`.

## Read and found sound

- **Witnesses.** The word is taken after the call began, from a replica that is out of doubt. The leader has applied an entry of its own term,
  has no change of members pending, and is the only one to answer from applied state.
- **Lent turns.** No lender holds a lock that a turn takes, and none recovers from panics. Every put into an inbox is followed by a call for a turn.
- **Pre-votes in `vouch.pml`.** A grant counts only in the term that it was asked in (`admitElectionMessage`), and Raft sends it only after the
  granter's term is synced, so the narrower model matches the code.

The simulated operator vouched after any lost disk, which would have hidden a wedge that needs no reboot. It now vouches only after a power cut.

## A shared address

A node that moves to the address of a dead member shares it in the catalog, and `node remove` picked either. The catalog now refuses such an
address and takes an ID. That alone left a trap: once the dead member has gone, or an empty node has replaced it, the same command would remove the living one.
So the command also refuses the address of a node that is up and not drained.
