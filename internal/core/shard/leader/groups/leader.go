// Package groups is a leader's share in groups of jobs. After a recovery, it has the shard count their members again.
package groups

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// ReachVersion brings the log up to a cluster version.
	ReachVersion func(uint32)
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{Term: term, needs: needs}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindMarkTaken:   {Serve: (*Leader).Propose},
	command.KindReportTaken: {Serve: (*Leader).Propose},
	command.KindRecount:     {Applied: (*Leader).recountApplied},
	command.KindKeepTaken:   {Serve: (*Leader).serveKeepTaken},
}
