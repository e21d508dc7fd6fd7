package planted

import (
	"slices"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// splitBrain is what two majorities of one shard can break. Raft panics when it meets their logs.
var splitBrain = slices.Concat([]verdict.Promise{verdict.NoCrash}, lost, repeated)

var startBugs = []Bug{
	{
		Name:   "starts-not-remembered",
		edits:  []edit{{"internal/core/consensus/starts.go", "h.recordStart(node, start, trusted)", ""}},
		faults: "moved-folder", flags: []string{"--workloads=bags,counters,deep"}, breaks: splitBrain,
	},
	{
		Name:   "starts-forgotten-at-restart",
		edits:  []edit{{"internal/core/consensus/starts.go", "} else if state.Commit != h.config.StartsSince {", "} else {"}},
		faults: "running-copy", flags: []string{"--workloads=bags,counters,deep"}, breaks: splitBrain,
	},
	{
		Name:   "copied-mirror-trusted",
		edits:  []edit{{"internal/core/wal/mirror.go", "copied := n == mirrorBytes &&", "copied := false &&"}},
		faults: "running-copy", flags: []string{"--workloads=bags,counters,deep"}, breaks: splitBrain,
	},
	{
		Name:  "older-majority-is-vouched-for",
		edits: []edit{{"internal/core/consensus/disputes.go", "\t\tcheck(ahead, ahead.provesOlder)\n", ""}},
		test:  goTest{"./internal/core/cluster", "TestAnIdleOriginalIsNotOverwrittenFromAUsedClone", "have a leader"},
	},
	{
		Name:  "newer-minority-is-believed",
		edits: []edit{{"internal/core/consensus/disputes.go", "if !ahead.provesOlder(older) {", "if true {"}},
		test:  goTest{"./internal/core/cluster", "TestAnOriginalIsNotOverwrittenFromARehearsalThatLeftANodeOut", "replicas that lack a count have a leader"},
	},
	{
		Name:  "last-write-is-no-fork",
		edits: []edit{{"internal/core/consensus/disputes.go", "whole.commit = a.last.index; ", ""}},
		test:  goTest{"./internal/core/cluster", "TestAWriteJustBeforeAPowerCutShowsUpAUsedClone", "has a later history"},
	},
	{
		Name:  "running-clone-passes-on-its-catalog",
		edits: []edit{{"internal/core/cluster/news.go", " && !c.host.MayDispute(to)", ""}},
		test:  goTest{"./internal/core/cluster", "TestAnIdleOriginalIsNotOverwrittenFromAUsedClone", "the other side's catalog"},
	},
}
