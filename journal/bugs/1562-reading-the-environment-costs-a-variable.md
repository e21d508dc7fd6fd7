# 1562. Reading the environment costs a cached loader its variable

- **Found by.** The tester of the fixes.
- **How it showed.** A function with `os.environ.get` saw the loader's variable only in its first call.
- **Cause.** Code that named `environ` was taken to have set every variable that changed.
- **Fix.** A child wraps `os.putenv`, and notes the variables that are not set by installed code. The search for names of the environment is gone, but for `load_dotenv`.
- **Test.** `test_a_loaders_variable_lasts_although_the_call_uses_the_environment`.
