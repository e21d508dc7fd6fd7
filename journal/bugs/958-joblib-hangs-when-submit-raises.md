# 958. joblib hangs when submit raises

- **Found by.** A trial as a chemist.
- **How it showed.** `Parallel` never ended after a later call was refused.
- **Cause.** joblib submits from callbacks, whose errors are only logged.
- **Fix.** The backend returns a failed future.
- **Test.** `test_joblib_raises_the_refusal_of_a_later_call`.
