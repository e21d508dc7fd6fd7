package planted

var versionBugs = []Bug{
	{
		Name:  "version-raised-before-folders-are-marked",
		edits: []edit{{"internal/core/cluster/version.go", "o.members[id].marked)", "o.members[id].supports)"}},
		test:  goTest{"./internal/core/cluster", "TestTheVersionWaitsUntilEveryFolderIsMarked", "could still open a folder"},
	},
	{
		Name:  "version-raised-past-an-old-member",
		edits: []edit{{"internal/core/cluster/version.go", "\to.agreed = supported\n", "\to.agreed, marked = supported, c.supports()\n"}},
		test:  goTest{"./internal/core/cluster", "TestTheVersionRisesOnlyOnceEveryMemberSupportsIt", "runs the old program"},
	},
	{
		Name:  "command-logged-ahead-of-its-version",
		edits: []edit{{"internal/core/shard/leader/log.go", "l.reachVersion(max(command.VersionOf(c.Encoded), command.Needs(c.Command)))", ""}},
		test:  goTest{"./internal/core/shard/leader", "TestAnOldLogIsRaisedAheadOfACommandThatItsLeaderMakes", "ahead of its version"},
	},
}
