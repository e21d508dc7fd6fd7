package policies

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/policy"
)

// While a cluster has nodes of release 0.5, its logs can hold only a policy's pauses and caps. The quota is then in force
// all the same, from this node's catalog. A Pause that is newer than that catalog may stand for a new quota, so its
// policy is partial, and the space's writes and claims wait until the catalog has caught up.

// logAsRelease05 logs a cap only on its bag's home, whose orders take it to the parts.
func (l *Leader) logAsRelease05(before, p *policy.Policy) {
	if !slices.Equal(p.Jobs, before.Jobs) {
		l.ProposeOwn(command.PauseOf(p))
	}
	for _, c := range p.Caps {
		if set := command.SetCapOf(p.Space, c); c.Serial > l.Machine.Caps.Cap(kernel.KeyOf(set.Bag)).Serial && l.IsHomeOf(set.Bag) {
			l.ProposeOwn(set)
		}
	}
}

func (l *Leader) servePause(c *kernel.Call, asked *command.Pause) {
	l.bring(c, asked.Over(l.of(asked.Space)))
}
