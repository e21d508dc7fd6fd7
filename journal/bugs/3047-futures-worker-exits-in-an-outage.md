# 3047. A worker of futures that started in an outage exited

- **Found by** the tester who audited long faults.
- **How it showed.** `python -m shardline.worker` exited with 1 after 10 s.
- **Cause.** It connected with the default time-out.
- **Fix.** It awaits no greeting. The worker that it starts waits out the outage, says so, and heeds a notice meanwhile.
- **Tests.** `test_a_worker_of_futures_starts_in_an_outage`.
- **Cost.** With a wrong address it keeps trying, as `shardline work` does.
