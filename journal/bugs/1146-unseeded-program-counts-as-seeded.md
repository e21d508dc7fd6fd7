# 1146. An unseeded program's calls are refused as seeded

- **Found by.** A tester of the fixes to Python.
- **How it showed.** After six million draws, a call that drew raised `Invalid`.
- **Cause.** The search along the generator's sequence gives up after 32 MiB.
- **Fix.** That of 1142. A seed from an unseeded state is as random as that state. `work` still has the limit.
- **Test.** `test_a_call_may_draw_after_the_program_has_drawn_much`.
