# 213. The repeat of a named open `move` is refused as invalid after an upgrade

**Found by** the tester of the fixes of takes.

**How it showed.** A named move of an open pattern to a priority, made under 0.2 and repeated under 0.3, got "this operation cannot use area 56".

**Cause.** An open take replaces its request's area with the one that it takes from. After a mismatch the gateway checks the request again for its older digest, and met that area.

**Fix.** The client's area is put back first.

**Test.** `gateway.TestANamedOpenMoveTriesTheDigestOfTheLastRelease`.

**Cost.** None.
