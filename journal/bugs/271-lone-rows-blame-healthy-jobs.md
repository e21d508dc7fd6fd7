# 271. After two one-row pipes, every later pipe advised cancelling healthy jobs

- **Found by.** The tester of the later fixes of takes and files.
- **How it showed.** After `printf CCO | load` and `printf CCOC | load`, unrelated loads named those jobs as cut short. It came with the fix of 226.
- **Cause.** A cut row that one load had completed counted as completed by any file with the same rows before it. Before a lone row there are none, which every file has.
- **Fix.** That holds only for a plan with rows before its last.
- **Test.** `loader.TestLoads/lone_rows`.
