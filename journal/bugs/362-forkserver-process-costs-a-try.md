# 362. A forkserver's process that returned cost its job a try

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** On Python 3.11, with a `connect` at the top of the module, the job was not handed back.
- **Cause.** The process connects while it imports the main module. It does not know its parent yet, and later drops all finalizers.
- **Fix.** The finalizer of 155 is then added as the process begins.
- **Test.** `test_a_forkserver_s_process_that_connects_on_import_hands_back_its_job`.
- **Cost.** None.
