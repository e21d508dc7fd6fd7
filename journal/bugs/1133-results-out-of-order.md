# 1133. One slot's results are stored out of order

- **Found by.** A chance failure of `TestSchedules/priorities` on a busy machine.
- **How it showed.** The first two of three results were swapped.
- **Cause.** Each ending waited out its grace on a timer of its own, and timers that fired together raced.
- **Fix.** A deferred finish joins the request of its slot's previous one, or else waits until that has ended. Waiting always would allow a slot only one job for each round trip.
- **Test.** `TestSignalGrace/order`. The first test runs with the defaults again.
