package groups

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// Leader is a term's progress with a recount.

type Leader struct {
	*kernel.Term
	needs Needs

	// recounted is the Base of the last Recount that it has proposed.
	recounted uint64
	// isStepping is set while a step of a recount is in the log.
	isStepping bool
}

// serveKeepTaken is for a gateway of release 0.5. No timer needs putting off, since taken members hold their groups until version 6.
func (l *Leader) serveKeepTaken(c *kernel.Call) {
	c.Answer(command.Outcome{Status: command.Done})
}

// RecountGroups logs Recount once for each RecountBase, and then for each step. A shard that has lost writes does so before it serves a call.
func (l *Leader) RecountGroups() {
	view := l.Links.View()
	if view == nil {
		return
	}
	base := view.RecountBase()
	if base == 0 && l.Machine.Spans.Respanned() != 0 { // A catalog that release 0.4 restored knows nothing of that recovery.
		base = 1
	}
	if base > max(l.recounted, l.Machine.Groups.Recounted()) {
		l.recounted = base
		l.needs.ReachVersion(view.ClusterVersion)
		l.ProposeOwn(&command.Recount{Base: base, Shards: view.Shards})
	} else if l.Machine.Groups.RecountNeedsStep() && !l.isStepping {
		l.isStepping = true
		l.ProposeOwn(&command.Recount{Base: l.Machine.Groups.Recounted(), Shards: view.Shards})
	}
}

func (l *Leader) recountApplied(c *kernel.Call, outcome command.Outcome) {
	l.isStepping = false
	c.Answer(outcome)
}
