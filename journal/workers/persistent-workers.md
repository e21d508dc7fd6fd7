# One worker loop for every language

`shardline work` started a program for each job, which rules out a model that takes a minute to load. Python had a loop of its own for that, so each rule about failures,
outages and working ahead was written twice. [The protocol](../../docs/reference/persistent.md) lets any long-lived program use the Go loop.

| Choice | Other options | Why |
|---|---|---|
| One child for each slot | One child with many jobs at once | A crash or a time limit then belongs to one job, and the child is a plain loop. |
| A socket on descriptor 3 | Standard input and output | Libraries print, and the programs that a job starts read their input. |
| JSON lines, or MessagePack by the first byte | Only one | Every language has JSON. A client library already has its results as a batch, which passes through as it is. |
| A bad result fails its job, and a bad message ends the worker | Count both as failed tries | A child that speaks wrongly would park the campaign, whereas one bad string must not end a fleet. |
| The child says `hold` | Hold every answer | Only the child knows whether it ran a program, and a hold costs [a second](late-stops.md). |
| Queued jobs have a time to start by | Ask the child for them back | A child in a slow job reads nothing. With a time, both sides know that the job will not start. |

A prototype on two cores did 33,900 empty jobs a second with one job in the child, and 54,000 with eight, against 40,000 for Python's own loop. That is why there is a queue.

## What failed

- A job that probed for the job behind it got "none", because that one lay in the child's queue, which the gate did not count. Such a call now waits until the queued jobs have started or expired.
- A message with `outs` twice kept only the second. Repeated keys are refused.
- JSON allows U+0085, U+2028 and U+2029 inside a string, and Python's `splitlines` splits there. The worker escapes them.
- Stopping a child's session missed a program that it had started in a new one. While the child lives, the worker now follows parent links too. It does not for a plain program, whose manual says that a new session outlives the job.
