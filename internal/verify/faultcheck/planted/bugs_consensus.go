package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var olderDiskTrusted = []edit{{"internal/core/consensus/open.go", "r.state.Doubt = max(r.state.Doubt, h.doubtAtOpen(group))", ""}}

var consensusBugs = []Bug{
	{
		Name:   "older-disk-trusted",
		edits:  olderDiskTrusted,
		faults: "older-folder", flags: []string{"--workloads=bags,counters,deep"}, breaks: append([]verdict.Promise{verdict.NoCrash}, lost...),
	},
	{
		Name:   "second-older-disk-vouches",
		edits:  []edit{{"internal/core/consensus/vouch.go", "return v.answers[m.ID].sound })", "return v.answers[m.ID].term > 0 })"}},
		faults: "two-disks", flags: []string{"--workloads=bags,counters,deep", "--replicas=5", "--shards=16"}, breaks: append([]verdict.Promise{verdict.NoCrash}, lost...),
	},
}
