# 320. A time limit cuts a lone child's successor off from an idle connection

With `processes=1`, a job asks over the program's connection, gets its whole reply, and then hangs. Its successor finds the connection closed, and `work` stops with the cause and parks nothing.
Release 0.2 went on, and was right here. No rule that kills the job can do so without giving wrong answers elsewhere.

## Why

Take two services and one function, which sends a question, reads, computes for a while, and reads again if the first part said "accepted".

- The first service answers in one part. The job is killed while it computes, and nothing is owed.
- The second answers "accepted", in as many bytes, and sends the score once it is ready. The job is killed at the same line.

At the kill, the counters of the connection, its unread bytes, the job's stack and its last system call are the same. Only the meaning of the bytes differs, and the library does not know the protocol.
The score may come after any delay, so no wait separates the two either. A rule that keeps the first connection therefore keeps the second, and every later job then stores its predecessor's score.
That is [bug 319](319-successor-reads-a-dead-jobs-reply.md), which 0.2 has, and which ends with exit code 0.

## Other ways

| Option | Verdict |
|---|---|
| Keep the connection if the peer spoke last, or if the job was not waiting for input | The first was tried, and 20 of 30 results were wrong. The pair above defeats both. |
| Keep it, and hold the successor's results until a surplus reply shows | That reply may come at any time, so no result could ever be stored. |
| Connect again to the same address | The new session lacks the login, the TLS keys and the chosen database. Redis would answer from another database in silence. |
| Raise an exception in the job first, and kill it only if it does not end | Not built. The child would keep the connection as a plain loop does after an exception, which is unsafe in mid-reply, though no more than for any job that raises. It does nothing for crashes. |
| Let the job run on until its reply is whole | It has passed its time limit, or crashed, and nothing says when a reply is whole. |

A function that opens its own connection does not meet this.

## Fix

Children are [never forked](../python/python-new-interpreters.md), so none has the program's connection. A job that uses it is refused at once, and `setup=` gives each child and each successor its own.
The tests are `test_what_cannot_be_copied_is_refused_at_no_cost` and `test_a_successor_makes_its_own_connection`.
