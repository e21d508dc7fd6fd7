# 554. Open probes took 6 to 10 s on busy nodes while leaders moved

- **Found by** the independent checker, and by the fault check. No release had it.
- **Cause.** [Admission](../requests/admission.md) gave all of a gateway's shared calls one turn. A round over 64 shards then took seconds, and began again when a leader moved.
- **Fix.** Watches and reservations pass the windows, since their places bound them.
- **Test.** `link.TestTheCallsOfOpenPatternsNeverWait`.
