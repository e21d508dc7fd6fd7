package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var storeBugs = []Bug{
	{
		Name:   "digest-omits-a-tuple",
		edits:  []edit{{"internal/core/store/digest.go", "for i := range p.slots() {", "for i := range max(p.slots()-1, 1) {"}},
		faults: "rolling-restart", flags: []string{"--workloads=deep", "--deep=100000"}, breaks: []verdict.Promise{verdict.TrueNone},
	},
}
