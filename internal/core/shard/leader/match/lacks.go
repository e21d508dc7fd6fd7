package match

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// After a wait has ended, its client looks for parked jobs, and for jobs that have a float where the pattern has an int
// or the reverse. That costs up to a dozen counts on every shard. Most shards have no bag that could hold such a job,
// so they say that in their last answer to the wait, and are not asked. The same goes for the links to earlier stages.

// glancedBags bounds the bags of an area that a shard looks at for that.
const glancedBags = 8

// lackOf says only what needs neither a search nor the disk.
func (l *Leader) lackOf(space uint64, p *tuple.Pattern) (lack wire.Lack) {
	if l.lacksBags(space, wire.Parked, p, func(tuple.Signature) bool { return true }) {
		lack |= wire.LacksParked
	}
	if len(l.Machine.Stages().Earlier(space, p)) == 0 {
		lack |= wire.LacksLinks
	}
	fields := slices.Clone(p.Fields)
	for i, field := range fields {
		if field.Kind.IsNumber() {
			fields[i] = tuple.Field{Kind: tuple.Any, Wild: true}
		} else if i > 0 {
			fields[i] = tuple.Field{Kind: field.Kind, Wild: true}
		}
	}
	loose := tuple.MustParsePattern(tuple.AppendFields(nil, fields))
	hasOtherNumbers := func(s tuple.Signature) bool {
		for i, kind := range s.Shape()[1:] {
			if p.Fields[i].Kind.IsNumber() && !tuple.Kind(kind).IsNumber() {
				return false
			}
		}
		return !p.AdmitsShape(s.Shape())
	}
	if l.lacksBags(space, wire.Delayed, loose, hasOtherNumbers) && l.lacksBags(space, wire.Waiting, loose, hasOtherNumbers) {
		lack |= wire.LacksOtherNumbers
	}
	return lack
}

// lacksBags reports whether a glance shows that no bag which a pattern admits is wanted.
func (l *Leader) lacksBags(space uint64, area wire.Area, p *tuple.Pattern, isWanted func(tuple.Signature) bool) bool {
	q, reader := search.Query{Space: space, Area: area, Pattern: p, Machine: l.Machine}, new(store.Reader)
	var bag store.BagKey
	for range glancedBags {
		var found bool
		if bag, found = q.NextBag(reader, l.Store, bag); !found {
			return true
		}
		if reader.Waiting() || isWanted(bag.Signature()) {
			break
		}
	}
	return false
}
