# 904. Many sums stay ints

- **Found by.** A reading of the manual's history.
- **How it showed.** After a first float, `?float` found 32,768 of 40,000 sums, and none on the parts of a wide bag.
- **Cause.** The float's entry converted a bounded number, and nothing went on with the rest.
- **Fix.** The home records a conversion, which its leader takes through each shard in logged steps. The float's message is [running](../wide/running-messages.md) meanwhile, which holds up its finish and `wait`.
- **Test.** `TestAFirstFloatsFinishLastsUntilEverySumIsAFloat`, and `sim.TestSumsInWideBags` with the planted bug `first-float-skips-the-parts`.
- **Cost.** That finish needs every shard that has a part of the ints.
