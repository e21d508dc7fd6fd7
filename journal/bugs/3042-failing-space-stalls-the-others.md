# 3042. A failing space stopped its worker's other spaces

- **Found by** the tester of worker loops.
- **How it showed.** The healthy space finished 24 jobs in 85 s, and not 470.
- **Cause.** A loop that seemed broken waited for its running jobs by taking the whole room of its process, which all spaces share.
- **Fix.** Its slots wait for the jobs of their own space, and take no room. The limit of a minute on that wait is gone.
- **Tests.** `TestAFailingSpaceHoldsUpNoOther` in `test`.
