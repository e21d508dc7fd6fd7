# 290. An empty cell may be the job's blank field or a missing score

## Proof

Take k jobs `("job", n, "")`, and two scripts. One prints the number, the blank field and a score. The other prints the number, a score and a time, and has no score for the first k jobs.
Both print `result n (nothing) 0.5` for each of them. The first script's lines must be stored: release 0.2 did so, its manual says that a job's fields come back as they were, and an SD file without titles is such a campaign (256 and 353).
The second script's must fail. So a worker that stores the first after k runs is wrong about the second, for every k.

| Option | Why not |
|---|---|
| Fail every such line until the field has been seen filled | A field that is always blank never is, so those campaigns would do no job. That was 256. |
| Keep the results back, and run more jobs first | A program starts only when its slot's last finish is stored. Besides, it only raises k, unless a whole campaign's results wait in memory. |
| Hand back eight jobs in place of one | It only raises k, and each worker of an echoing script would run eight jobs twice. |
| Hand back every job until the first comes round again | Every job of such a campaign would run twice. |
| Ask the cluster for a result with a number in that place | It says nothing when a campaign starts, and another script's old results would fail a sound one. |
| Take the stored lines back once a score appears | They may have been drained by then. |

So k stays 2. A line that is misread has a string in the score's place, so no reader of scores gets it. The worker names the first such job and exits with 4 as soon as it sees a score. `--results` rules it out.
