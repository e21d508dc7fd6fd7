package store

import (
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// walkAheadBytes bounds what a walk over bags reads ahead, as tuning.walkAheadBags does.
const walkAheadBytes = 1 << 20

// NextBag is Shard.NextBag. Its result is void if r is Waiting.
func (r *Reader) NextBag(s *Shard, space uint64, area wire.Area, p *tuple.Pattern, after BagKey) (BagKey, bool) {
	if !r.walkAhead(s, max(after, NewBagKey(space, area, tuple.Signature{byte(len(p.Fields))}))) {
		return after, true
	}
	return s.NextBag(space, area, p, after)
}

// walkAhead reports whether the disk's bags at from have been read lately, and otherwise
// makes r wait for that.
func (r *Reader) walkAhead(s *Shard, from BagKey) bool {
	if r.walked.has(from) || !s.HasColdBags(from.Space()) {
		return true
	}
	ahead := keyRange{from, BagKey(prefixEnd([]byte(from[:signatureStart+1])))}
	lower, upper, bags := s.home.bagKey(ahead.from), s.home.bagKey(ahead.end), s.engine.tuning.walkAheadBags
	r.await(s.engine, "", 0, func(v *view) (func(), error) {
		bytes := 0
		return func() { r.walked = ahead }, v.scan(lower, upper, func(key, value []byte) bool {
			if bags == 0 || bytes > walkAheadBytes {
				ahead.end = BagKey(key[homeBytes:])
				return false
			}
			bags, bytes = bags-1, bytes+len(key)+len(value)
			return true
		})
	})
	return false
}

// Tally counts the tuples of the bags in a run that p admits, and brings none into memory. The run is
// from k to last, and all its bags have k's arity and types. The result is void if r is Waiting.
func (r *Reader) Tally(s *Shard, k BagKey, p *tuple.Pattern) (live uint64, last BagKey) {
	sp := s.spaces[k.Space()]
	if sp == nil || !r.walkAhead(s, k) {
		return 0, k
	}
	end := BagKey(prefixEnd([]byte(k[:signatureStart+len(k.signature().Shape())])))
	if sp.coldBags > 0 {
		end = min(end, r.walked.end)
	}
	room := s.engine.tuning.walkAheadBags
	last = k
	sp.listed.AscendRange(k, end, func(next BagKey) bool {
		if room--; room < 0 {
			end = next
			return false
		}
		if last = next; p.Admits(next.signature()) {
			live += s.bags[next].live
		}
		return true
	})
	if sp.coldBags == 0 {
		return live, last
	}
	var lastCold []byte
	s.engine.scan(s.home.bagKey(k), s.home.bagKey(end), func(key, value []byte) bool {
		if s.bags[BagKey(key[homeBytes:])] == nil {
			var b bag
			_, err := b.decodeCounts(value)
			s.engine.fail(err)
			if lastCold = append(lastCold[:0], key[homeBytes:]...); p.Admits(lastCold[signatureStart:]) {
				live += b.live
			}
		}
		return true
	})
	return live, max(last, BagKey(lastCold))
}
