# 3783. Large writes make the short tries of a long `top` begin again

**Found by** the tester of the servers' fixes.

**How it shows.** Each try gets a fifth of the time that the `top` needs, and between tries one request writes 5,000 tuples that do not match. Forty tries get no answer. With the same tuples in two requests, the seventh does.

**Cause.** A [paused top](../requests/reads-that-outlive-a-try.md) reads at most `mostChangesRead` (4,096) tuples of a change (`leader/walks/top.go`), and takes a larger one for a rival of its best.

**State.** No fix has been tried. A higher bound would only move the limit, so the reading would have to be spread over steps. One longer try gets the answer.

**Case.** `bugs/reported/left/3783_large_writes_restart_a_top.py`.
