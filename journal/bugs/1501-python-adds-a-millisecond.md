# 1501. Python adds a millisecond to some times

- **Found by.** The tester of the core.
- **How it showed.** Python's repeat of the command's named release with a delay of 4.03 s got `id_mismatch`.
- **Cause.** `4.03 * 1000` is a little over 4030, and was rounded up.
- **Fix.** A time is first rounded to microseconds.
- **Test.** `test_a_time_of_whole_milliseconds_is_not_rounded_up`.
- **Cost.** With such a time, a repeat of a named request that the library of 0.4 made now gets `id_mismatch`.
