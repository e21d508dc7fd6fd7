package cluster

import (
	"time"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// timedPause names a pause that ends by itself, at a time in Unix milliseconds.
type timedPause struct {
	space, pattern string
	until          int64
}

// endDuePauses has the catalog end the pauses whose time is up. Each shard's leader then follows its node's catalog.
// The calendar of the node that set an end may be far ahead, so a pause also ends once this leader has seen it for its whole length.
func (o *catalogLeadership) endDuePauses() {
	before, now := o.pausesSeen, o.c.env.Now()
	o.pausesSeen = map[timedPause]time.Duration{}
	for i := range o.c.state.Spaces {
		space := &o.c.state.Spaces[i]
		for _, pattern := range space.Paused {
			pause := timedPause{space.Name, pattern, space.PauseEnds[pattern]}
			if pause.until == 0 {
				continue
			}
			seenAt, wasSeen := before[pause]
			if !wasSeen {
				seenAt = now
			}
			o.pausesSeen[pause] = seenAt
			isDue := o.c.env.Wall().UnixMilli() >= pause.until || (now-seenAt).Milliseconds() >= space.PauseLengths[pattern]
			isEnding := func(c *catalog.Change) bool {
				return c.Kind == catalog.EndPauses && c.Space.Name == pause.space && c.Pattern == pattern
			}
			if isDue && !o.anyPending(isEnding) {
				o.enqueue(pendingChange{change: catalog.Change{Kind: catalog.EndPauses, Space: &catalog.Space{Name: space.Name}, Pattern: pattern, Until: pause.until}})
			}
		}
	}
}
