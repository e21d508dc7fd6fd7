package planted

const (
	besideAnOutage = "TestShardsWithAMajorityServeWhileOthersAreDown"
	scenarios      = "./internal/verify/faultcheck/scenarios"
)

var (
	blindTours = []edit{
		{gatewayDir + "stock/tours.go", "t.turn++\n", "t.turn++\nt.hasAnswered = true\n"},
		{gatewayDir + "stock/tours.go", "s.passEmptyShards()\n", ""},
		{gatewayDir + "stock/tours.go", "ok && s.room.Links.Silence(shard) < stockLife", "ok"},
	}
	untoldStalls = []edit{{"internal/core/shard/leader/outbox/stalls.go", "case lasted >= longStall:", "case true:\ncase lasted >= longStall:"}}
)

// outageBugs let a shard that is down hold up the others.
var outageBugs = []Bug{
	{
		Name:  "loop-sent-to-a-dead-shard",
		edits: append([]edit{{"internal/client/depth/depth.go", "leastPatience = 2 * time.Second", "leastPatience = time.Hour"}}, blindTours...),
		test:  goTest{scenarios, "TestALoopDoesTheHealthyShardsJobsWhileOthersAreDown", "a loop has stopped"},
	},
	{
		Name: "waiting-finishes-fill-the-window", edits: untoldStalls,
		test: goTest{scenarios, "TestFinishesThatWaitForOneShardHoldUpNoOther", "have held up a healthy shard"},
	},
	{
		Name: "merged-finishes-stand-by-together", edits: []edit{{"internal/core/shard/leader/standby.go", "len(settle.Requests) > 1", "false"}},
		test: goTest{simulation, "TestAFinishDoesNotWaitForTheLastJobOfAnother", "a finish waits for another's last job"},
	},
	{
		Name: "full-disk-refuses-reports", edits: []edit{{"internal/core/shard/machine/roomless.go", "case c.First > next:", "case true:"}},
		test: goTest{simulation, "TestGroupsEndOnFullDisks", "a full disk holds back a last job"},
	},
	{Name: "loop-sent-to-a-dead-shard-simulated", edits: blindTours, test: goTest{simulation, besideAnOutage, "a loop was sent to a shard that is down"}},
	{Name: "waiting-finishes-fill-the-window-simulated", edits: untoldStalls, test: goTest{simulation, besideAnOutage, "writes that wait for a shard that is down count as backlog"}},
}
