package rounds

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Pending updates with one pattern go to one shard, which runs them in order. Those with different patterns
// are searched for and run side by side, so they have rounds at once only if neither can see what the other does.
// Typed updates and ones with Numbers never do.

// These bound a family's probes, and the size of its commands.
var batchPatterns, batchUpdates, batchBytes = threshold.Of(128, 2), threshold.Of(4096, 4), threshold.Of(512<<10, 256)

// batch is the updates that may have rounds now: all those of a queue up to the number `through`.
type batch struct {
	through uint64
	sought  []command.Sought
	// footprints have a place for each pattern. One matches every tuple that the pattern's updates may read or write.
	footprints []*tuple.Pattern
	// MayCreate has the places of the updates that have an initial tuple.
	mayCreate map[int]bool
}

// nextBatch takes at least one update from a queue that is not empty.
func nextBatch(queue []*updates.Pending) (b batch) {
	places, bytes := map[command.Sought]int{}, 0
	b.mayCreate = map[int]bool{}
	for _, p := range queue[:min(len(queue), batchUpdates)] {
		u := &p.Update
		place, isKnown := places[p.Sought]
		if bytes >= batchBytes || !isKnown && len(places) == batchPatterns || u.Numbers != queue[0].Update.Numbers {
			break
		}
		if !isKnown {
			place, b.footprints = len(places), append(b.footprints, footprintOf(p.Sought))
		}
		if hasGrown := u.Numbers == 0 && cover(b.footprints[place], u); (hasGrown || !isKnown) && b.overlapsAnother(place) {
			break
		}
		if !isKnown {
			places[p.Sought], b.sought = place, append(b.sought, p.Sought)
		}
		b.mayCreate[place] = b.mayCreate[place] || len(u.Initial) > 0
		b.through = p.Number
		bytes += len(u.Pattern) + len(u.Operand) + len(u.Expected)
		if u.Numbers != 0 {
			bytes += len(u.Initial)
		}
	}
	return b
}

func (b *batch) overlapsAnother(place int) bool {
	own := b.footprints[place]
	return slices.ContainsFunc(b.footprints, func(other *tuple.Pattern) bool { return other != own && other.MayOverlap(own) })
}

// footprintOf opens a wildcard that stands for both ints and floats. Such a pattern's values are all floats already.
func footprintOf(s command.Sought) *tuple.Pattern {
	footprint := tuple.MustParsePattern([]byte(s.Pattern))
	for i := range footprint.Fields {
		if field := &footprint.Fields[i]; field.Wild && s.Numbers>>i&1 == 1 {
			field.Kind = tuple.Any
		}
	}
	return footprint
}

// creation returns a pattern that matches every tuple which the updates at a place may create, or nil.
func (b *batch) creation(place int) *tuple.Pattern {
	switch s := b.sought[place]; {
	case !b.mayCreate[place]:
		return nil
	case s.Numbers != 0:
		return &tuple.Pattern{Fields: rule.Footprint(s.Update())}
	default:
		return b.footprints[place]
	}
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
