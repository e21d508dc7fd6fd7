# Servers that are too small for a boot

## The problem

[One run](two-ends.md#measurements) of a million slots on four cores lost 97%, on a contended host. The collapse came again on a quiet host, so the host was not its cause. Counts in the clients showed these causes.

| Cause | How it showed | Now |
|---|---|---|
| A gateway sent its clients elsewhere once a shard had been silent for 1.5 s, even if its leader was only behind. Each move cost a handshake and all the client's requests again. | 1,200 to 1,500 moves a second, and 20,900 connections for 16,135 machines | It waits for 15 s while it hears all its peers and one of them, or it, sends pulses. |
| Advice to move reset the request's start, so its reads seemed old. | By reading | The two times are kept apart. |
| A client left a queued handshake after 0.5 s. | Up to 2,500 failed tries a second | The node sends the first bytes of its answer early, as signs of life. |
| The pace charged handshakes for their wait for a core. | By reading | It charges the thread's processor time. |
| A reader that was behind took a turn after every 128 connections, so requests aged in their sockets. | Up to 27,000 `rd`s a second | It wakes the loop, and reads on. |

## Measurements

The changes were timed **only together,** alternating with 038d2fd7 on 32 quiet cores. The fleets had a million slots and `--longest-job 12s`, and so asked for 145,000 jobs a second. These runs were cut off before their audit. [The audited ones](targets-of-speed.md) are against release 0.5.

| | Before | After |
|---|---|---|
| Four cores for 32 s, % lost | 84, with 99% idle at the end; 46 | 45; 22 |
| Elections | 21; 0 | 0; 0 |
| Workers that ended with an error | 757; 0 | 0; 0 |
| All three servers are killed for 10 s, on 12 cores: seconds from the restart until under 10% is idle | About 25 | About 10 |

After a power loss every group needs one election, so the 55 that were counted on real machines are no fault. Clients are still let in while logs are replayed.

## What failed

A least window of 2,048 gave no gain on one starved core: 45% lost against 36%, and 67% against 71%. Those runs were single, and the host stole 40% of the time.
Servers with a third of a core for 70,000 slots lost 70% before moves were held back, and that was not run again.

## What is left

[Later work](boots-and-restarts.md) took up these points. Four cores still lose 21 to 31%, and do not catch up within 32 s, although the steady work needs only 3.2. An overloaded job costs 60 to 80 µs, where a steady one costs 32.

- Each waiting machine pings about once a second. That is 17,000 to 19,000 pings, or twice the settles.
- A loop that gives up on its ask claims from another shard, and its finishes then need a request for each.
- Once replies take about as long as a stock lasts, 2,500 to 3,000 jobs a second go back unstarted.
- The reader's change has no test of its own.
