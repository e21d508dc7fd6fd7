# 3621. Finishes were kept back until their claims were too old

- **Found by** a tester of the clients at their limits. Release 0.6 has it too, with shorter waits.
- **How it showed.** After one pause of 0.7 s, jobs of 7.6 s with a maximum age of 8 s lost their results and tries, and two were parked.
- **Cause.** A loop of several slots gathers finishes, for longer after a slow reply or behind an unanswered request. No wait looked at the claims' ages.
- **Fix.** Whatever the reason for its wait, a finish uses at most half of the time that its claim has left, not counting the last second.
- **Test.** `TestAFinishDoesNotWaitBehindARequestUntilItsClaimIsTooOld` fails without the fix.
- **Cost.** Jobs that end near their maximum age share fewer requests.
