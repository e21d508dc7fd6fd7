# 1000. A quota refuses what it should allow

- **Found by.** The testers of wide bags and of groups, caps and values, and a reading of the journal.
- **How it showed.** A full space refused wide updates that did not grow. A group that was refused as too large kept its room. Refusals named a quota that had since been raised.
- **Cause.** The home took "no match here" for a creation. `refuseOversize` did not give the room back. The text was made after the refusal was logged.
- **Fix.** Growth is judged where the match is (bug 998). Every answer gives its call's room back. The text is made with the decision. A group's members of one bag now share a run, so that group fits. One whose members alternate between bags does not, which is bug 1111.
- **Test.** `sim.TestAQuotaRefusesJustTheUpdatesThatGrow`, `sim.TestARefusalNamesTheQuotaThatCausedIt`. No test in the suite sends a group that is too large.
