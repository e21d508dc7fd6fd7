# 2390. A claim bears the mark of a keeper that has ended

- **Found by.** `sim.TestSecondCopies`, in one of 440 seeds.
- **How it showed.** A hung run was never told that its copy had finished. By the code, its lease would not have started either if its gateway had died.
- **Cause.** A report named one claim twice, as it does if the client has both listed it and won it again. The second mention gave it a timer, which ended its keeper. The report's next claim then got that keeper's mark.
- **Fix.** A keeper without claims is looked up again.
- **Test.** `leader.TestAClaimThatIsReportedTwiceLeavesTheNextOneItsKeeper`.
