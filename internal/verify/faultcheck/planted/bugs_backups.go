package planted

const backupTool = "internal/tools/backup"

var backupBugs = []Bug{
	{
		Name:  "mark-vouches-for-an-unknown-cut",
		edits: []edit{{"internal/core/consensus/cut_marks.go", "m.Follows = 0 // This history has not passed it.", ""}},
		test:  goTest{"./internal/core/consensus", "TestAMarkDoesNotVouchForACutOfAnotherHistory", "Should be false"},
	},
	{
		Name:  "backup-builds-on-any-history",
		edits: []edit{{"internal/core/cluster/backup/holder.go", " && consensus.HasPassed(held.exporter.Header(), p.follows)", ""}},
		test:  goTest{"./" + backupTool, "TestAnInstantDoesNotBuildOnAHistoryThatForkedWithinATerm", "Not equal"},
	},
	{
		Name:  "pruning-removes-needed-layers",
		edits: []edit{{backupTool + "/prune.go", "h.clear(ctx, folder, needed[folder])", `h.clear(ctx, folder, needed[""])`}},
		test:  goTest{"./" + backupTool, "TestALongHistorySendsLittleAndStaysSmall", "the backup is damaged"},
	},
	{
		Name:  "drain-waits-for-no-backup",
		edits: []edit{{"internal/tools/exporter/backups.go", "d.backups.Stored > d.hold.after", "d.backups.Stored <= d.hold.after"}},
		test:  goTest{"./internal/tools/cli", "TestADrainWaitsForBackupsUntilTheyAreStopped", "the condition never held"},
	},
}
