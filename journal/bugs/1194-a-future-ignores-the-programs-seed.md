# 1194. A future ignores the program's seed

- **Found by.** A tester of the clients.
- **How it showed.** After `random.seed(1)`, a call drew an unseeded number, with no error.
- **Cause.** Only `space.work` looked for seeds.
- **Fix.** A call's header lists the seeded generators, and a draw from one is refused unless the call has seeded it.
- **Test.** The rows on seeds of `test_a_call_is_refused_where_a_job_is`.
