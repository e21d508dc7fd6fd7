# 946. The program's own module is empty in a future

- **Found by.** A trial as a chemist.
- **How it showed.** `getattr` of a module that was found by its name gave the default. A submodule was missing from the second call on.
- **Cause.** Calls had no placeholders, and a submodule outlived its package.
- **Fix.** A call's header lists every module's variables, which become placeholders. A refusal stands even if the function catches it. Sending unnamed variables would store secrets.
- **Test.** `test_a_call_is_refused_where_a_job_is` and `test_the_modules_that_a_call_imports_do_not_outlast_it`.
