# 386. A quick script that was stopped by its process ID was stored as done

- **How it showed.** Scripts of 60 ms with a trap got SIGTERM, and their worker 0.2 s later. Release 0.3 stored 11 interrupted jobs in three stops.
- **Cause.** A slot idled while it waited for the worker's signal. So a quick job waited in full only if an idle process in its group had died too.
- **Fix.** Every program's result waits a second, and its slot goes on. The same runs stored none. See [late-stops.md](../workers/late-stops.md), and [387](../open/387-signal-later-than-the-grace.md) for a signal that is later still.
- **Test.** `cli.TestSignalGrace`.
