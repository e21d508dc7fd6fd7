# 1450. A script's top misses a result with the other kind of number

- **Found by.** A tester of announced results.
- **How it showed.** `top '("res", ?float)'` missed `("res", 9)`, the last result of its own slot.
- **Cause.** The gate and the nodes compared results with the request's typed pattern, and ignored its `Numbers`.
- **Fix.** `Request.Sought` opens those fields, and so do HTTP's top and Python's question at the gate. A bound in such a field no longer spares the wait.
- **Test.** `TestAnnouncedResults`, "top of floats", and `test_a_top_asks_the_gate_about_both_kinds_of_number`.
