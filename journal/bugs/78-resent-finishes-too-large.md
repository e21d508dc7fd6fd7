# 78. Finishes that are sent again can merge into an answer that is too large to send

**Found by** the reviewer of the request path.

**How it showed.** 80 retries, each with a recorded next job of 1 MB, were never answered, and their leaders were found slow one after another.

**Cause.** A merged command is bounded by its requests and by the jobs that it claims, but not by recorded outcomes. The oversize answer was dropped, and the command sent again for ever.

**Fix.** The leader answers the requests past 4 MiB as undecided, and gateways of every release send those again alone. It does so only when it answers, so that it still keeps their next jobs while results are on their way.

**Test.** `leader.TestRetriesThatComeTogetherGetAnAnswerOfBoundedSize`.

**Cost.** One more round trip for such retries.
