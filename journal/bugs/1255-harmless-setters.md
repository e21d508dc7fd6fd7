# 1255. Setters of Dask and PyArrow refuse every call

- **Found by.** The tester of the clients.
- **How it showed.** After `dask.config.set(scheduler=executor)` or `pyarrow.set_cpu_count(2)`, calls that 0.4 ran were refused.
- **Cause.** Any setter that is not carried counted as a lost setting.
- **Fix.** These say where work runs, and now refuse nothing. So a setting of Dask that a task itself reads is missed, as in 0.4.
- **Test.** `test_a_setter_of_the_number_of_threads_refuses_no_call`. Only the case tries Dask.
