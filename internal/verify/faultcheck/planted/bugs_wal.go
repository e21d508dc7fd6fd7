package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var walBugs = []Bug{
	{
		Name:   "acknowledge-before-sync",
		edits:  []edit{{"internal/core/wal/log.go", "l.writing, l.pending = b, nil", "l.writing, l.pending, l.durable = b, nil, b.sequence"}},
		faults: "power-all", flags: []string{"--workloads=bags,counters,deep"}, breaks: append([]verdict.Promise{verdict.Once}, lost...), // a lost take brings its tuple back
	},
}
