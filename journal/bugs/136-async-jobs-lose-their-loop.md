# 136. An async function cannot keep a connection

**Found by** a trial of other systems' public bug reports.

**How it showed.** 14 of 60 healthy jobs were parked with `RuntimeError`.

**Cause.** Each job had its own `asyncio.run`, which closed the loop that the connection belonged to.

**Fix.** A child keeps one event loop.

**Test.** Python's `test_coroutines_of_one_child_share_an_event_loop`.

**Cost.** Tasks that a job leaves run on in later jobs, as in a plain loop.
