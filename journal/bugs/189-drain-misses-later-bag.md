# 189. A drain left a whole-number score that was stored while it ran

- **Found by.** The tester of clients and connectors.
- **How it showed.** The drain exited with 0, though the pattern had a match at every instant.
- **Cause.** It looked for the bags of ints and floats once, before its first take.
- **Fix.** After its last round it looks at all the other bags again, and goes on with those that have a match. It leaves out the last round's own bag, or a steady trickle would keep it from ending.
- **Test.** `exporter.TestADrainTakesAWholeNumberThatArrivesMeanwhile`.
