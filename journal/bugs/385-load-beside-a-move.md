# 385. A numbered load and a move at the same moment shared numbers

- **Found by** the developer who listed the remainders of earlier fixes.
- **How it showed.** Twenty jobs had ten numbers, and both commands exited with 0.
- **Cause.** Plans and moved-in records were on different shards, each with its own sequence of request IDs. Each side read the other's and then wrote its own.
- **Fix.** Both are in one bag and take turns in one sequence, so the later is refused and looks again. A zero byte before the name keeps older loaders from taking a move's record for a plan.
- **Not chosen.** Writing first and reading afterwards would need a way to withdraw a plan that another loader may already be running.
- **Test.** `loader.TestAPlanAndAMoveTakeTurns`.
- **Cost.** A load without numbers makes two more scans of its records' shard. Loaders of 0.2 do not take part in the sequence.
