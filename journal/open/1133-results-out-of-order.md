# 1133. One slot's results are stored out of order

`TestSchedules/priorities` failed once on a busy machine, with the first two of three results swapped. Each ending waits out its grace on a timer of its own in `deferInBackground`, as it did in 0.4, so timers that fire together race.

That test is about priorities, and now uses `--ahead 0` with the same assertions. Nobody else has checked that change. The fix would have each ending wait until its slot's previous one has been sent.
