# 3038. `wait` ended early while a stage's worker loaded its model

- **Found by** the tester of worker loops.
- **How it showed.** `wait --allow-empty` for the second stage succeeded at once, though its worker had named the first, which still ran.
- **Cause.** Only a claim recorded the link, and a slot claims once it has its child and its turn.
- **Fix.** A loop records its links before it prepares any slot, and again when its space is emptied before it has begun.
- **Tests.** `TestAStageIsKnownBeforeItsChildIsReady` in `cli`.
