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
		faults: "moved-folder", breaks: splitBrain,
	},
	{
		Name: "starts-forgotten-at-restart",
		edits: []edit{{
			"internal/core/consensus/starts.go", "h.recordStart(node, start, trusted)", "h.starts.latest[node] = startRecord{start: start}",
		}},
		faults: "running-copy", breaks: splitBrain,
	},
	{
		Name:   "copied-mirror-trusted",
		edits:  []edit{{"internal/core/wal/mirror.go", "copied := n == mirrorBytes &&", "copied := false &&"}},
		faults: "running-copy", breaks: splitBrain,
	},
}
