# 1231. A drain's put-back leaves its group

- **Found by.** A reading of the fix to bug 901.
- **How it showed.** A group with a priority was written during a drain. Its last job appeared while its member was waiting.
- **Cause.** The drain took the member, which ended it, and then stored it again by a plain `out`.
- **Fix.** From cluster version 5, a drain's take holds its members' groups until it is acknowledged, and the drain puts members back by an undo.
- **Test.** `exporter.TestADrainLeavesAnUrgentMemberInItsGroup`.
- **Tried.** Having the takes pass over priorities also passed the case. But a drain also puts back text that its file refuses.
- **Left.** A drain that is resumed over a minute later undoes too late, which is [bug 1161](1161-late-undo-of-a-member.md).
