# 926. A job misses its slot's earlier results

- **Found by.** A reading of the manual's history, and the testers of worker loops and of values.
- **Fixed.** A child's `--read` missed them, since only held results were looked at. Now any result that feeds a read makes its slot wait and read again, and ends queuing. Calls on another of the worker's spaces ask that space's loop.
  Calls on values wait before a listing, and before they report that a value is missing. `TestAJobSeesItsSlotsEarlierJobsHoweverItReads`, `TestPersistentChildren` and `test_a_job_gets_the_value_of_its_slots_last_job` show that.
- **Fixed for scripts that ask no gate.** Their results are [announced to the nodes](../workers/announced-results.md), which `TestAnnouncedResults` shows. That entry has the costs, and all that was tried.
- **Left open in 0.5.** Persistent children and the libraries' loops announce nothing, and need an `ahead` of 0 to read their results over HTTP.
  A node that joins just after an announcement does not know of it either.
- **Why.** Announcing needs a round trip between two jobs, and storing first, which has one too, took those loops from 5,700 jobs a second to 150.
  A new node could expect anything for four seconds, but that is [1453](../bugs/1453-restart-holds-up-other-spaces.md) at every join.
- **Fix.** A campaign's only slot [stores first](../workers/order-of-results.md), in every loop. Jobs that slots share have no order.
- **Test.** `test/order_test.go`, `cli.TestALoneSlotStoresEachResultBeforeItsNextJob` and `sim.TestALoneSlotFindsNoCompany`.
