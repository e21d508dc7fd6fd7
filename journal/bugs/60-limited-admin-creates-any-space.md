# 60. An admin token that was limited to spaces could create any space

**Found by** the reviewer of the server, who wrote none of it.

**How it showed.** `{"name":"theirs","Name":"mine"}` made `theirs` with a token for `mine`.

**Cause.** The body was parsed twice. Between the two, the gateway sorted its keys, so another one came last and won.

**Fix.** The check encodes the value that it has checked, and only that goes on. This covers a drop's and an empty's ID too.

**Test.** `auth.TestALimitedAdminsCommandGoesOnAsItWasChecked`.

**Cost.** None.
