# 762. A rejoiner trusted a leader that had moved away

- **Found by** reading `consensus/rejoin.go`. No release had it.
- **How it showed.** A paused follower missed the move of its leader's replica to a node that then died. It still answered that it had a leader, so the third replica, which was rejoining, ignored it for ever.
- **Cause.** Only a pre-vote made a follower check that its leader's replica still exists, and a rejoiner sends none before it heeds a majority. The model takes every answer's word on its leader for true.
- **Fix.** An ask makes a follower check too. A follower of release 0.3 does not, so during an upgrade it would need a restart.
- **Tests.** `consensus/bare_majority_test.go`. `TestChaos` could not see this, since it brings every node back before it expects a leader. The new random test leaves a minority dead. It failed in 1 of 3,000 seeds, and passes 12,000 with the fix.
