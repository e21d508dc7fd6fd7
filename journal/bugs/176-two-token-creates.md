# 176. Two `token create` commands for one name both succeeded

**Found by** the tester of the operator's tools.

**How it showed.** Both exited with 0, and one of the two connection files was dead.

**Cause.** The command checked the name, and then wrote the record unconditionally.

**Fix.** A change of a setting may name the values that it was decided on, and the catalog refuses it if one differs. The token commands name the record that they write, and start again from the list after such a refusal.

**Tests.** `catalog.TestAChangeIsRefusedIfWhatItWasGivenHasChanged` and `server.TestOfTwoTokenCommandsThatClashOnlyOneTakesEffect`.

**Cost.** The key `given` in the catalog's log, from cluster version 3 on.
