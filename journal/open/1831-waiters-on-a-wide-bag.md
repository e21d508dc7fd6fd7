# 1831. Waiters on a wide bag stalled others

This is [fixed](../bugs/1831-waiters-on-a-wide-bag.md).
