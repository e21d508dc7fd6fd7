package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const recallsFile, renewalFile = "internal/core/gateway/stock/renewal.go", "internal/client/loop/renewal.go"

var noRecall = edit{recallsFile, "loop.client.Recall(loop.stock)", "_ = loop"}

var renewalBugs = []Bug{
	{
		Name:  "renewed-job-gets-anothers-reads",
		edits: []edit{{renewalFile, "job.TakeReads(&reads[i])", "job.TakeReads(&reads[0])"}},
		flags: []string{"--workloads=renewals"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:  "renewed-job-keeps-its-old-reads",
		edits: []edit{{renewalFile, "job.TakeReads(&reads[i])", ""}},
		test:  goTest{"./test", "TestARenewedJobStartsWithFreshReads", "has a stale parameter"},
	},
	{
		Name:  "stock-is-never-recalled",
		edits: []edit{noRecall},
		test:  goTest{"./internal/verify/sim", "TestAStockIsRecalledOnceItIsWanted", "was not recalled"},
	},
	{
		Name:  "real-stock-is-never-recalled",
		edits: []edit{noRecall},
		test:  goTest{"./test", "TestAPauseRecallsALoopsUnstartedJobs", "no recall has come"},
	},
	{
		Name:  "loop-ignores-its-recall",
		edits: []edit{{"internal/client/loop/loop.go", "l.ahead.update(l.ahead.planner.Recall)", ""}},
		test:  goTest{"./test", "TestAPauseRecallsALoopsUnstartedJobs", "a recalled job has started"},
	},
	{
		Name:  "urgent-job-recalls-every-stock",
		edits: []edit{{recallsFile, "u.recalled*gateways < u.jobs", "gateways > 0"}},
		test:  goTest{"./internal/verify/sim", "TestOneUrgentJobRecallsFewStocks", "is not less than or equal to"},
	},
	{
		Name:  "renewal-reads-nothing-again",
		edits: []edit{{"internal/core/gateway/reads/claimreads.go", "rereads = o.Rereads", "rereads = o.Rereads[:0]"}},
		test:  goTest{"./internal/verify/sim", "TestRenewedStocks", "jobs came with"},
	},
}
