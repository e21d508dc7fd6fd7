# 1561. Seeding another generator excuses equal draws

- **Found by.** The tester of the fixes.
- **How it showed.** Three calls that seeded NumPy's global generator drew one number from `self.rng`.
- **Cause.** A trace took any method named `seed` for a reset.
- **Fix.** That of [1472](1472-late-draws-repeat.md), which asks which generator was reset.
- **Test.** `test_seeding_a_global_generator_does_not_excuse_draws_from_another`.
