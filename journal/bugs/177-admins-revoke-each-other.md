# 177. Two admins revoked each other

**Found by** the tester of the operator's tools.

**How it showed.** Both commands ran at the same moment, and no admin token was left.

**Cause.** A token was checked only when the gateway took its request.

**Fix.** As in [176](176-two-token-creates.md), and the commands also name their own token's record. So the second change is refused once its author has been revoked.

**Tests.** Those of 176.

**Cost.** None beyond that of 176.
