package command

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Packer builds Settles. It joins the groups' effects into one parcel for each shard, so that
// they are compressed, logged, delivered and stored together. The zero Packer is ready for use,
// and it reuses its memory from one Settle to the next.
type Packer struct {
	settle  *Settle
	shard   uint32
	parcels []packing
	shares  []byte
	// open finds the parcel that a shard's next effects join.
	open      map[uint32]int
	fields    []tuple.Field
	signature tuple.Signature
}

// packing is a parcel that is being filled.
type packing struct {
	Parcel
	// index is the parcel's place in the Settle's Local or Messages.
	index uint32
	// tuples holds the runs end to end, and last is the signature of the last run.
	tuples []byte
	last   tuple.Signature
	// updated has the signatures that the updates change.
	updated []string
}

// Begin starts a Settle for a shard, with room for about this many groups.
func (p *Packer) Begin(shard uint32, groups int) {
	c := newSettle()
	c.Groups, c.Claims = slices.Grow(c.Groups, groups), slices.Grow(c.Claims, groups)
	p.settle, p.shard, p.parcels, p.shares = c, shard, p.parcels[:0], p.shares[:0]
	if p.open == nil {
		p.open = map[uint32]int{}
	}
	clear(p.open)
}

// AddRequest starts a request that claims up to `next` jobs. For whole, see Settlement.
func (p *Packer) AddRequest(r Request, next uint32, whole bool) {
	if len(p.settle.Requests) == 1 { // several requests have one group each
		p.settle.Requests = slices.Grow(p.settle.Requests, cap(p.settle.Groups))
	}
	p.settle.Requests = append(p.settle.Requests, Settlement{Request: r, Max: next, Whole: whole})
}

// AddGroup adds a group to the last request. Its effects are checked, and have at most one parcel for each shard and each wide bag.
func (p *Packer) AddGroup(ending wire.Ending, claims []uint64, reason string, effects []Parcel) {
	c := p.settle
	for i := range effects {
		own := &effects[i]
		joint := p.parcelFor(own)
		share := Share{Group: uint32(len(c.Groups)), Parcel: joint.index, Local: p.isLocal(own)}
		for _, run := range own.Runs {
			joint.addRun(run, p.signatureOf(run.Tuples))
			share.Tuples += run.Count
		}
		for u := range own.Updates {
			share.Updates += joint.addUpdate(&own.Updates[u], p.signatureOf(own.Updates[u].Initial))
		}
		// The operands of one update have one pattern, and so keep their order anyway.
		added := joint.Updates[len(joint.Updates)-int(share.Updates):]
		for u := range added {
			added[u].Follows = u > 0 && len(own.Updates) > 1
		}
		p.shares = share.append(p.shares)
	}
	c.Groups, c.Claims = append(c.Groups, Group{Ending: ending, Claims: uint32(len(claims)), Error: reason}), append(c.Claims, claims...)
	c.Requests[len(c.Requests)-1].Groups++
}

// DelayGroup sets the last group's DelayMillis.
func (p *Packer) DelayGroup(millis uint64) {
	p.settle.Groups[len(p.settle.Groups)-1].DelayMillis = millis
}

// Settle returns what was added since Begin. The caller may then set its Pattern, Lease and WantStock.
func (p *Packer) Settle() *Settle {
	c := p.settle
	for i := range p.parcels {
		joint := &p.parcels[i]
		layRuns(joint.Runs, joint.tuples)
		(*p.listFor(&joint.Parcel))[joint.index] = Seal(c.Space(), &joint.Parcel)
		clear(joint.Runs)
		clear(joint.Updates)
	}
	if len(c.Groups) > 1 {
		c.Shares = bytes.Clone(p.shares)
	}
	p.settle = nil
	return c
}

// parcelFor returns the parcel that a group's effects on one shard join. A parcel's tuples are
// stored before its updates are applied, so tuples that an earlier group's update might match start a new one.
func (p *Packer) parcelFor(own *Parcel) *packing {
	if own.Beside != nil {
		for i := range p.parcels {
			if bytes.Equal(p.parcels[i].Beside, own.Beside) {
				return &p.parcels[i]
			}
		}
	} else if i, ok := p.open[own.Shard]; ok && !p.changesAny(&p.parcels[i], own.Runs) {
		return &p.parcels[i]
	} else {
		p.open[own.Shard] = len(p.parcels)
	}
	p.parcels = slices.Grow(p.parcels, 1)[:len(p.parcels)+1]
	joint, list := &p.parcels[len(p.parcels)-1], p.listFor(own)
	*joint = packing{Parcel: Parcel{own.Shard, joint.Runs[:0], joint.Updates[:0], own.Beside}, tuples: joint.tuples[:0], last: joint.last[:0]}
	joint.index, *list = uint32(len(*list)), append(*list, Message{})
	return joint
}

func (p *Packer) isLocal(parcel *Parcel) bool { return parcel.Shard == p.shard || parcel.Beside != nil }

func (p *Packer) listFor(parcel *Parcel) *[]Message {
	if p.isLocal(parcel) {
		return &p.settle.Local
	}
	return &p.settle.Messages
}

func (p *Packer) changesAny(joint *packing, runs []Run) bool {
	return len(joint.updated) > 0 && slices.ContainsFunc(runs, func(run Run) bool { return joint.changes(p.signatureOf(run.Tuples)) })
}

// signatureOf returns that of a batch's first tuple. It is valid until the next call.
func (p *Packer) signatureOf(batch []byte) tuple.Signature {
	p.fields = tuple.Fields(batch, p.fields)
	p.signature = tuple.AppendSignature(p.signature[:0], p.fields)
	return p.signature
}

func (p *packing) changes(signature tuple.Signature) bool {
	return slices.ContainsFunc(p.updated, func(updated string) bool { return updated == string(signature) })
}

// addRun leaves only the length of each run's Tuples right, since p.tuples may move.
func (p *packing) addRun(run Run, signature tuple.Signature) {
	p.tuples = append(p.tuples, run.Tuples...)
	if !bytes.Equal(signature, p.last) || run.Schedule != p.Runs[len(p.Runs)-1].Schedule || run.FanIn.ID != 0 {
		p.Runs, p.last = append(p.Runs, run), append(p.last[:0], signature...)
		return
	}
	last := &p.Runs[len(p.Runs)-1]
	last.Count, last.Tuples = last.Count+run.Count, p.tuples[len(p.tuples)-len(run.Tuples)-len(last.Tuples):]
}

// addUpdate adds one for each tuple of u's operand, and counts them.
func (p *packing) addUpdate(u *wire.Update, signature tuple.Signature) (count uint32) {
	for one, rest := *u, u.Operand; len(rest) > 0; count++ {
		one.Operand, rest = tuple.Cut(rest)
		p.Updates = append(p.Updates, one)
	}
	if !p.changes(signature) {
		p.updated = append(p.updated, string(signature))
	}
	return count
}

// layRuns points runs at their places in tuples.
func layRuns(runs []Run, tuples []byte) {
	for i := range runs {
		size := len(runs[i].Tuples)
		runs[i].Tuples, tuples = tuples[:size:size], tuples[size:]
	}
}

// Without returns a parcel without the effects of the groups that were refused. shares are all
// those of this parcel.
func (p *Parcel) Without(shares []Share, refused []bool) Parcel {
	kept := Parcel{Shard: p.Shard}
	var run Run
	runs, updates := p.Runs, p.Updates
	for _, share := range shares {
		for left := share.Tuples; left > 0; {
			if run.Count == 0 {
				run, runs = runs[0], runs[1:]
			}
			var head Run
			head, run = run.cut(left)
			left -= head.Count
			if !refused[share.Group] {
				kept.Runs = append(kept.Runs, head)
			}
		}
		if !refused[share.Group] {
			kept.Updates = append(kept.Updates, updates[:share.Updates]...)
		}
		updates = updates[share.Updates:]
	}
	return kept
}

// cut splits a run after at most count tuples.
func (r Run) cut(count uint32) (head, tail Run) {
	if count >= r.Count {
		return r, Run{}
	}
	first, rest := tuple.Split(r.Tuples, int(count))
	return Run{count, first, r.Schedule, r.FanIn, r.GroupSpace, nil}, Run{r.Count - count, rest, r.Schedule, r.FanIn, r.GroupSpace, nil}
}
