# 916. Takes pass over urgent jobs

- **Found by.** A reading of the manual's history.
- **How it showed.** In a bag of three million jobs, 2,000 plain takes got none of 20 urgent ones.
- **Cause.** Only unnamed claims used the gateway's table of urgent shards.
- **Fix.** Other takes keep such a table too, and make their first attempt on the most urgent shard. Otherwise they wait in their pool as before.
- **Test.** `TestPlainTakesAndNamedClaimsGetUrgentJobsFirst`.
- **Cost.** From its second take on, a pattern has a waiting call at each shard. At first a lone take made those too, which the tests of its fan-out caught.
