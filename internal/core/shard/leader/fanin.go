package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
)

// fanIns is a leader's part in groups of jobs.
type fanIns struct {
	// recounted is the Base of the last Recount that it has proposed.
	recounted uint64
	// isStepping is set while a step of a recount is in the log.
	isStepping bool
}

// serveKeepTaken is for a gateway of release 0.5. No timer needs putting off, since taken members hold their groups until version 6.
func (l *leader) serveKeepTaken(c *call) { c.Answer(command.Outcome{Status: command.Done}) }

// recountGroups logs Recount once for each RecountBase, and then for each step. A shard that has lost writes does so before it serves a call.
func (l *leader) recountGroups() {
	view := l.term.Links.View()
	if view == nil {
		return
	}
	base := view.RecountBase()
	if base == 0 && l.machine.Spans.Respanned() != 0 { // A catalog that release 0.4 restored knows nothing of that recovery.
		base = 1
	}
	if base > max(l.fanIns.recounted, l.machine.Groups.Recounted()) {
		l.fanIns.recounted = base
		l.reachVersion(view.ClusterVersion)
		l.proposeOwn(&command.Recount{Base: base, Shards: view.Shards})
	} else if l.machine.Groups.RecountNeedsStep() && !l.fanIns.isStepping {
		l.fanIns.isStepping = true
		l.proposeOwn(&command.Recount{Base: l.machine.Groups.Recounted(), Shards: view.Shards})
	}
}

func (l *leader) recountApplied(c *call, r result) {
	l.fanIns.isStepping = false
	c.Answer(r.outcome)
}
