package planted

const onFullDisks = "TestDelaysUpdatesAndFailsGoOnWhileEveryDiskIsNearlyFull"

// roomBugs are in what a full disk refuses, and what it lets go on.
var roomBugs = []Bug{
	{
		Name:  "move-uses-a-full-disk",
		edits: []edit{{leaderDir + "room.go", "c.DiskFull || asked.Move != nil", "c.DiskFull || asked.Move != nil && false"}},
		test:  goTest{scenarios, onFullDisks, "a move has used a full disk"},
	},
	{
		Name:  "full-disk-stops-every-update",
		edits: []edit{{leaderDir + "room.go", "; grows ||", "; true || grows ||"}},
		test:  goTest{scenarios, onFullDisks, "has stopped an update"},
	},
	{
		Name:  "full-disk-stops-delays",
		edits: []edit{{leaderDir + "delays/delays.go", "room.allowance(l, space); most > 0", "room.allowance(l, space); !l.DiskFull(l.Shard) && most > 0"}},
		test:  goTest{scenarios, onFullDisks, "has stopped a delay"},
	},
	{
		Name:  "replicas-stay-on-a-full-disk",
		edits: []edit{{"internal/core/cluster/placement/room.go", "if !from.staysShort ||", "if true ||"}},
		test:  goTest{simulation, "TestACampaignGoesOnBesideAFullServer", "a full server holds up a campaign"},
	},
	{
		Name:  "claims-go-to-full-shards",
		edits: []edit{{leaderDir + "match/urgency.go", "{ return l.DiskFull(l.Shard) || ", "{ return "}},
		test:  goTest{simulation, "TestClaimsAvoidShardsThatCannotStoreTheirResults", "claims go to full shards"},
	},
}
