# 1831. Waiters on a wide bag stall others

When 10,000 or more callers each wait for a different tuple of one wide bag, other requests stall. With 15,000, a bystander's write waited 10.3 s in [the last run](older-cases.md), on a busy machine. No fix has been begun.

[The case](../../bugs/cases/1831_waiters_on_a_wide_bag_stall_others_long.py) is its finder's, with the same load and bound, on this repository's harness. In that form it has run only with 30 waiters, which passed.
