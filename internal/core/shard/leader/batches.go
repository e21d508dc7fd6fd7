package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Pending updates with one pattern go to one shard, which runs them in order. Those with different patterns
// are searched for and run side by side, so one round takes them only if neither can see what the other does.

// These bound a round's probes, and the size of its commands.
var batchPatterns, batchUpdates, batchBytes = threshold.Of(128, 2), threshold.Of(4096, 4), threshold.Of(512<<10, 256)

// batch is the updates of one round: all those of a queue up to the number `through`.
type batch struct {
	through  uint64
	patterns [][]byte
	// footprints have a place for each pattern. One matches every tuple that the pattern's updates may read or write.
	footprints []*tuple.Pattern
	// creations are the footprints of the updates that have an initial tuple.
	creations []*tuple.Pattern
}

// nextBatch takes at least one update from a queue that is not empty.
func nextBatch(queue []*machine.Pending) (b batch) {
	places, bytes := map[string]int{}, 0
	for _, p := range queue[:min(len(queue), batchUpdates)] {
		u := &p.Update
		place, isKnown := places[string(u.Pattern)]
		if bytes >= batchBytes || !isKnown && len(places) == batchPatterns {
			break
		}
		if !isKnown {
			place, b.footprints = len(places), append(b.footprints, tuple.MustParsePattern(u.Pattern))
		}
		if hasGrown := cover(b.footprints[place], u); (hasGrown || !isKnown) && b.overlapsAnother(place) {
			break
		}
		if !isKnown {
			places[string(u.Pattern)], b.patterns = place, append(b.patterns, u.Pattern)
		}
		if len(u.Initial) > 0 && !slices.Contains(b.creations, b.footprints[place]) {
			b.creations = append(b.creations, b.footprints[place])
		}
		b.through = p.Number
		bytes += len(u.Pattern) + len(u.Operand) + len(u.Expected)
	}
	return b
}

func (b *batch) overlapsAnother(place int) bool {
	own := b.footprints[place]
	return slices.ContainsFunc(b.footprints, func(other *tuple.Pattern) bool { return other != own && other.MayOverlap(own) })
}

// cover opens the fields of a footprint in which u may write a value that they do not accept. It keeps only the Fields right.
func cover(footprint *tuple.Pattern, u *wire.Update) (hasGrown bool) {
	var written []tuple.Field
	if u.Kind != wire.Add {
		written = tuple.Fields(u.Operand, nil)
	}
	for i := range footprint.Fields {
		field := &footprint.Fields[i]
		isOpen := field.Wild && !field.IsRange()
		if !isOpen && (written != nil && !field.Accepts(&written[i]) || written == nil && i == int(u.Field)) {
			*field, hasGrown = tuple.Field{Kind: field.Kind, Wild: true}, true
		}
	}
	return hasGrown
}

func patternsThrough(queue []*machine.Pending, through uint64) map[string]bool {
	patterns := map[string]bool{}
	for _, p := range queue {
		if p.Number > through {
			break
		}
		patterns[string(p.Update.Pattern)] = true
	}
	return patterns
}
