# 557. In an overload, one client could wait for over 5 s after a node failed

- **Found by** the second checker's `flood`: 24,000 callers, three nodes with TLS, and four full cores for all. It failed three of four runs, and one client waited 12 s. No answer was wrong.
- **Wrong guesses.** A connection held for lack of memory, TCP's back-off, and a slack of 10 s. A trace of each session showed clients with no slack that stayed 12 s with a silent node. Their watchdogs had woken 4 to 6 s late.
- **First cause: the checker's own collector.** Its callers derived their contexts from one parent, so thousands waited for one lock. To shrink a waiter's stack, Go 1.26 walks all the waiters behind it (`runtime.adjustsudogs`, 48% of the process's time).
  A collection then took 10 to 14 s, and a new goroutine that allocated could wait for its end. That is why a client got nothing, and then everything at once.
- **Second cause: the library tripled such a stall.** A watchdog that woke late waited twice its lateness more.
- **Of the same kind, in both libraries.** Slow pongs raised the wait for a silent node to 10 s, a receipt added a second, and a blocked client still pinged only every 3.5 s.
  `models/receipts.pml` then showed that a receipt put the next ping off, so a client could stay 5.7 s with a stuck node.
- **Fix.** A late timer adds at most 0.25 s. Slow pongs raise the wait to 2.6 s, and only silent nodes in a row raise it further. A patient client pings earlier, and 0.4 s after a receipt. The flood's callers share no lock, and so send a fifth more.

  | Library | Flood | Longest stall, s | Verdict |
  |---|---|--:|---|
  | Old | Old | 12.9 and 11.9 | Failed twice. Clients that took longer than a lease to reconnect also lost claims. |
  | Old | Old, with `GODEBUG=gcshrinkstackoff=1` | 3.3 | Passed |
  | New | Old | 4.5 | No stall, but **failed:** one holder's process kept it from dialling for 3 s, and it lost its claims. |
  | New | New | 2.2 | Passed |

- **A test that changed.** Python's `test_a_node_that_slows_down_is_kept` kept a node through 6 s of silence, which the bound forbids. That now takes two silent nodes first, and has its own test.
- **Found by reading.** A node whose back half is stuck answers pings for 2.5 s, so a client that only waited for a match could stay for 6.7 s. Such a node now hangs up after 3 s (`server/reassure.go`).
- **What is left, by reading.** A client tries one address at a time, each for longer, so two slow handshakes can give a dead address 4.5 s.
- **Tests.** In `session`: `TestALateTimerAddsLittleToTheWaitForASilentNode`, `TestASlowNodeThatFreezesIsLeftInTimeForTheNextToAnswer` and `TestANodeThatIsStuckIsLeftSoonAfterItsLastReceipt`. Python's `test_engine.py` has the last two.

To run the flood, give the checker four cores and these flags:

    -seed 5551 -rate 0.3 -nodes 3 -shards 8 -tls -kinds plain,keyed
    -workloads flood,holders,bag,wake,fleet,views,order,stale,campaign
    -faults kill,freeze,isolate,vanish,drop-replies,empty-trap,rollback-trap,rolling,kill-all
