# Reads that outlive a try

## The problem

An HTTP caller gives each try a short time, and then asks the next node. A `count` or `top` that needed longer than a try began again each time, and so never ended ([171](../open/171-five-replicas-break-the-bound.md)).

**No node can give such a retry an earlier answer.** A read has no request ID, so its retry looks just like a new read from a caller who has written since. What can outlive a try is the work, if it is kept true. And that must be kept at the shard, since the retry comes through another gateway.

## The design

A walk whose call is withdrawn pauses at its leader, and goes on for the next equal command (`leader/walks/pauses.go`). It uses no processor meanwhile, so a cancel still sheds load.

- A **count** keeps its sums true through every change already, and so is as new as a fresh one.
- A **top** ranks the tuples of its first step. It is given up once a match comes or goes that rivals its best. Other changes cannot alter its answer.
- A walk that has been resumed stays after its end. Otherwise two shards whose walks end in different tries would begin again in turn.
- A shard keeps eight, each for 10 s. Each makes the writes to its bags as much dearer as a running walk does.

The search of an `rdp`, `inp` or `wait` belongs to its pattern's group of waiters, which is kept true too. An unused group went within a second. One whose search has taken several steps now stays for 10 s (`leader/match/waiters.go`). A scan's page needs nothing, since it ends after 0.5 s with a cursor.

## Options that lost

None was built.

| Option | Why not |
|---|---|
| A read with an `id` runs on, and its repeat gets the answer | Callers send none with reads, and only the same node would have it. One that uses an ID twice, which is harmless today, would get an old answer. |
| The reply 504 has a token that resumes the read | A new feature, which no caller that hangs up would get. |
| A probe's watches stay for the retry, which only confirms them | It saves one round of two or three, and the retry's gateway would need the tokens. The watches would also be older than the retry, and so miss a move that was announced in between. |
| Round one of a probe passes no read barrier | It saves one trip. But a deposed leader can miss an announced move, and a mark lets its successor confirm that watch. |

## What is left

- A read's **round trips** do not outlive its try. A `count` or `top` has one or two rounds, an open `rdp` two, and a `wait` two or three. If those take longer than a try, only a longer try helps.
- A top begins again if better tuples keep arriving, and a count if it has got as far as searching very many claims.

The tests are `leader.TestShortTriesOfALongReadGetOn`, `leader.TestShortTriesOfALongProbeGetOn` and `leader.TestAResumedReadSeesWhatHappenedBeforeItsCall`.
