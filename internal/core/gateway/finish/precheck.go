package finish

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Nearly every job's keep-best loses, and one that loses is only a read. So the gateway reads the
// best tuple before it sends a finish on, and leaves out an update that loses to it. That update took
// effect, by changing nothing, at the read. Only winners cost the best tuple's shard a log entry,
// and their finishes a second commit.
//
// Updates are only ever compared with what was read, never with each other, because the group of the
// better one may be refused. Once one may win, all that follow it in the request are sent too, since
// they might meet another tuple than the one that was read.

// precheck is the keep-bests of one request that can be left out if they lose.
type precheck struct {
	// candidates are all for one shard, which no group has other effects on until the last of them.
	candidates []candidate
	// reads has one item for each run of candidates with one pattern, and pending counts those that have not ended.
	reads   []reads.Read
	pending int
	// losers is how many of the candidates, from the first on, have lost.
	losers int
	// These are the memory of a request with one group.
	loneCandidate [1]candidate
	loneRead      [1]reads.Read
}

// candidate is a group whose last parcel is one keep-best, and the index of its read.
type candidate struct {
	group *group
	read  int
}

func (c candidate) parcel() *command.Parcel { return &c.group.effects[len(c.group.effects)-1] }

func (c candidate) update() *wire.Update { return &c.parcel().Updates[0] }

func isLoneKeepBest(p *command.Parcel) bool {
	return len(p.Runs) == 0 && len(p.Updates) == 1 && p.Updates[0].IsKeepBest()
}

func (o *settle) findCandidates() {
	o.candidates, o.reads = o.loneCandidate[:0], o.loneRead[:0]
	first := slices.IndexFunc(o.groups, func(g group) bool {
		return len(g.effects) > 0 && isLoneKeepBest(&g.effects[len(g.effects)-1])
	})
	if first < 0 {
		return
	}
	shard := candidate{group: &o.groups[first]}.parcel().Shard
	if shard == o.shard {
		return
	}
	o.candidates = slices.Grow(o.candidates, len(o.groups))
	var pattern []byte
	for i := range o.groups {
		g := &o.groups[i]
		at := slices.IndexFunc(g.effects, func(p command.Parcel) bool { return p.Shard == shard && p.Beside == nil })
		if at < 0 {
			continue
		}
		if at != len(g.effects)-1 || !isLoneKeepBest(&g.effects[at]) {
			return
		}
		if own := g.effects[at].Updates[0].Pattern; !bytes.Equal(own, pattern) {
			pattern, o.reads = own, append(o.reads, reads.Read{})
		}
		o.candidates = append(o.candidates, candidate{g, len(o.reads) - 1})
	}
}

// candidateClaims is about how many keep-bests the candidates stand for.
func (o *settle) candidateClaims() (count int) {
	for _, c := range o.candidates {
		count += len(c.group.Claims)
	}
	return count
}

// precheckRate counts this tick's candidates, and those of a busy tick not long ago.
type precheckRate struct{ current, recent int }

func (r *precheckRate) tick() { r.current, r.recent = 0, max(r.current, r.recent*7/8) }

// A finish that has effects on a third shard needs a second commit anyway, so the precheck only delays
// it. That pays from crowdedCandidates in a tick, when the shards' time counts more.
var crowdedCandidates = threshold.Of(200, 0)

func (o *settle) precheckPays() bool {
	if len(o.candidates) == 0 {
		return false
	}
	first := o.candidates[0]
	onThirdShard := func(p command.Parcel) bool {
		return p.Shard != o.shard && p.Beside == nil && p.Shard != first.parcel().Shard
	}
	return o.room.prechecks.recent >= crowdedCandidates || !slices.ContainsFunc(first.group.effects, onThirdShard)
}

func (o *settle) startPrecheck() {

	o.pending = len(o.reads)
	for _, c := range o.candidates {
		o.room.reads.StartOptional(&o.reads[c.read], o, command.Query{Space: o.Space, Pattern: c.update().Pattern}, &o.Placement)
	}
}

func (o *settle) Heard(*reads.Read) {
	o.pending--
	if o.pending > 0 {
		return
	}
	for _, c := range o.candidates {
		holder := o.reads[c.read].Match()
		if len(holder) == 0 || command.Replaces(c.update(), holder) {
			break
		}
		o.losers++
	}
	o.commit()
}

func (o *settle) leavePrecheck() {
	for i := range o.reads {
		o.reads[i].Leave()
	}
}
