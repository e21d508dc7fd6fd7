# 498. A function's returned result was thrown away

- **Found by** the reviewer of the clients.
- **How it showed.** A function returned its result, as it would under Dask or `concurrent.futures`. All 20 jobs were finished, and nothing was stored.
- **Fix.** If a function returns a value and has written nothing, `space.work` hands the job back and raises `Invalid`, which names `job.out`. A list of `None` is no value, since a lambda calls `job.out` in a comprehension.
  Storing the value was rejected: `(1, 2)` may be one result or two, and a bare score has no name. A function that writes and also returns is only warned, since 0.3 allowed it and its results are there.
- **Test.** Python's `test_a_returned_result_is_not_thrown_away`.
- **Cost.** A filter that returns `False` for a job with no result must return `None`.
