package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var anyTagGetsAJob = edit{leaderDir + "log.go", "l.withholdJobsForTag(c)", ""}

var rateBugs = []Bug{
	{
		Name: "each-shard-has-the-whole-rate",
		edits: []edit{
			{leaderDir + "rates/permits.go", "keeper := b.Home", "keeper := l.Shard"},
			{leaderDir + "rates/bucket.go", "b.PerSecond * l.shareOf(b)", "b.PerSecond"},
		},
		test: goTest{"./internal/verify/sim", "TestTheShardsOfAWideBagShareOneRate", "the starts of 10 s miss the rate"},
	},
	{
		Name:  "claim-keeps-its-permit",
		edits: []edit{{leaderDir + "match/takes.go", "l.payFor(held)", ""}},
		flags: []string{"--workloads=rates"}, breaks: []verdict.Promise{verdict.WithinRate},
	},
	{
		Name:  "batch-gathers-jobs-of-a-rate",
		edits: []edit{{"internal/client/loop/paced.go", "return min(l.Batches.Wait, pacedWait)", "return l.Batches.Wait"}},
		test:  goTest{"./test", "TestARateBoundsTheStartsOfEveryKindOfLoop", "is not less than or equal to"},
	},
	{
		Name:  "any-tag-gets-a-job",
		edits: []edit{anyTagGetsAJob},
		flags: []string{"--workloads=rates"}, breaks: []verdict.Promise{verdict.RightTag},
	},
	{
		Name:  "any-tag-gets-a-job-in-the-simulation",
		edits: []edit{anyTagGetsAJob},
		test:  goTest{"./internal/verify/sim", "TestRatesAndTags", "while its bag required"},
	},
}
