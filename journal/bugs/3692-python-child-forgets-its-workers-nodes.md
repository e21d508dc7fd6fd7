# 3692. A Python child forgot its worker's nodes

- **Found by** the fixer of [3372](3372-wrong-address-in-a-handler.md), whose test failed with `space.work`.
- **How it showed.** A function that connected to a wrong address told its worker of an outage, and was excused for ever.
- **Cause.** The fix of [3450](3450-wrong-address-in-a-job-is-excused.md) reads the worker's addresses from the environment, but a child gets its program's environment back.
- **Fix.** The child keeps them first. A program that the function starts still lacks them.
- **Test.** `test_a_jobs_wrong_address_costs_a_try`.
