package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/node"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// probation is how long the manual lets a process be listed as slow once it is well. That doubles with each relapse.
type probation struct {
	of     *node.Node
	length time.Duration
	isOn   bool
}

func (s *simulation) followProbations() {
	for _, v := range s.servers {
		p := &v.probation
		if p.of != v.node {
			*p = probation{of: v.node}
		}
		wasOn := p.isOn
		if p.isOn = v.node != nil && v.node.Cluster().Peers().Sickness() != ""; p.isOn && !wasOn {
			p.length = min(max(2*p.length, 10*time.Second), 10*time.Minute)
		}
	}
}

func (s *simulation) longestProbation() (longest time.Duration) {
	for _, v := range s.servers {
		if v.probation.isOn {
			longest = max(longest, v.probation.length)
		}
	}
	return longest
}

func remarksOnlyOnSlowNodes(status *admin.Status) bool {
	return !slices.ContainsFunc(status.Advice, func(advice string) bool { return !strings.HasPrefix(advice, "Slow: ") })
}
