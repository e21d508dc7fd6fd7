# 2341. A call whose own call raises is excused for ever

An excused job went back to its bag, and so to any slot. With two processes, the inner call failed in the new one, while the outer call was excused in the other, which had failed the inner call before. They swapped places in each round, and the future never ended.

A worker now remembers the jobs that it has excused, and replaces a process that has just failed before it starts one of them there. Keeping the claim for a second run was ruled out as before, since that run could outlast a maximum age.

The test is `test_a_call_whose_own_call_raises_is_excused_only_once`.
