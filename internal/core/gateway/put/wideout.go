package put

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An out runs once because all its copies go the same way. Without an attempt that is to its bag's home, however wide the bag
// is. With one it is to the attempt's shard, and after a logged miss there, to the home, which never misses.
// A client gets its attempt from the hint of an earlier reply, and a named out has its own entered on the home.
// While the home is full, a named out may have another entered after a miss.
// models/wide_take.pml, wide_named.pml and wide_redirect.pml check this.

var (
	// spreadBytes is the size from which a named out is worth the entry on the home that lets it go elsewhere.
	spreadBytes = threshold.Of(4<<10, 1)
	// stripeBytes go to one shard before the next has its turn, so that small outs still share their entries.
	stripeBytes = threshold.Of(64<<10, 32)
)

// mostStripes bounds the bags whose turns a gateway remembers.
const mostStripes = 4096

// leastTupleBytes is what a tuple counts for in a stripe. In a column block, it may take up next to nothing.
const leastTupleBytes = 8

// stripe is the shard whose turn it is, and how much it has had.
type stripe struct {
	shard uint32
	bytes int
	// refusedAt is when each shard last turned an out away.
	refusedAt map[uint32]time.Duration
}

// fullFor is how long a shard that has turned an out away is taken for full.
const fullFor = time.Minute

func (s *stripe) isFull(shard uint32, now time.Duration) bool {
	at, hasRefused := s.refusedAt[shard]
	return hasRefused && now-at < fullFor
}

type stripeKey struct {
	space     uint64
	signature string
}

// loneSignature returns that of all the out's tuples but its last jobs, or nil if they have several, or a key, or cannot be in a wide bag.
// Every gateway judges that alike.
func (o *out) loneSignature(p *kernel.Preparer) (lone tuple.Signature) {
	if len(o.parcels) != 1 || o.Area != wire.Waiting {
		return nil
	}
	var (
		fields    []tuple.Field
		signature tuple.Signature
	)
	for _, run := range o.parcels[0].Runs {
		if run.Schedule.IsLastJob() {
			continue
		}
		fields = tuple.Fields(run.Tuples, fields)
		signature = tuple.AppendSignature(signature[:0], fields)
		if lone == nil {
			lone, signature = signature, nil
		} else if !bytes.Equal(lone, signature) {
			return nil
		}
	}
	if lone == nil || o.Placement.KeyField(fields) > 0 {
		return nil
	}
	return lone
}

func (o *out) home() uint32 { return o.parcels[0].Shard }

// startWide starts an out that has a lone signature.
func (o *out) startWide() {
	switch {
	case o.hintedAttempt() != nil:
		o.attempt(o.Attempt.Number, o.Attempt.Shard)
	case !o.entersAttempts():
		o.attempt(0, o.home())
	default:
		if shard, _ := o.nextShard(); shard == o.home() {
			o.attempt(0, shard)
		} else {
			o.enterAfter(0, shard)
		}
	}
}

func (o *out) entersAttempts() bool {
	return o.Name != "" && len(o.Tuples) >= spreadBytes
}

// enterAfter asks for a name's next attempt on this shard. The last one is 0, or has missed.
func (o *out) enterAfter(last, shard uint32) {
	request := o.Identity()
	request.Attempt = last
	o.callHome(&command.Redirect{Request: request, Shard: shard})
}

// goOnAfterMiss tries one more part at most, since all may be full. The client decides whether to try further.
func (o *out) goOnAfterMiss(number uint32) {
	if o.entersAttempts() && !o.wasRedirected && o.isFull(o.home()) {
		if shard, _ := o.nextShard(); !o.isFull(shard) && shard != o.home() {
			o.wasRedirected = true
			o.enterAfter(number, shard)
			return
		}
	}
	o.attempt(number+1, o.home())
}

func (o *out) attempt(number, shard uint32) {
	if o.HasNoRoomFor(shard) {
		o.StandBy(shard, &command.Standby{})
		return
	}
	c := &command.Out{Request: o.Identity(), Area: o.Area, Parcel: o.parcelFor(shard)}
	if o.standByForMembers(shard, &c.Parcel) {
		return
	}
	if c.Attempt = number; o.asksForRoom(shard) {
		o.sendIfRoom(shard, c)
	} else {
		o.sendAttempt(shard, number, c, shard)
	}
}

// sendAttempt makes or closes an attempt. If that is turned away, the blamed shard is taken for full.
func (o *out) sendAttempt(shard, number uint32, c command.Command, blamed uint32) {
	o.CallWrite(shard, c, func(a *command.Answer) {
		switch a.Outcome.Status {
		case command.Done:
			o.Reply(&wire.Reply{Hint: o.hint()})
		case command.Undecided: // See answered.
			o.Start()
		case command.Missed:
			o.passOver(blamed)
			o.goOnAfterMiss(number)
		case command.Wide:
			o.callHome(&command.Home{Request: o.NamedIdentity()})
		default:
			reply := o.ReplyFor(shard, &a.Outcome, &wire.Reply{})
			if reply.Code == string(errcode.DiskFull) {
				o.passOver(blamed)
				reply.Hint = o.hint()
				reply.Elsewhere = !a.Outcome.IsForQuota && !o.parcels[0].HasLastJobOn(blamed) && o.mayFindRoom(reply.Hint)
			}
			o.Reply(reply)
		}
	})
}

func (o *out) stripe() *stripe { return o.room.stripes[stripeKey{o.Space, string(o.lone)}] }

// isFull reports whether an attempt on this shard would lack room. A group's home posts the members to that of their bag.
func (o *out) isFull(shard uint32) bool {
	s, now := o.stripe(), o.Gateway.Env.Now()
	return s != nil && (s.isFull(shard, now) || shard == o.home() && s.isFull(o.bagsHome(), now))
}

// mayFindRoom reports whether a new request for these tuples would go to a shard that is not known to be full.
func (o *out) mayFindRoom(hint *wire.Attempt) bool {
	if o.entersAttempts() {
		shard, isWide := o.nextShard()
		return isWide && !o.isFull(shard)
	}
	return hint != nil && !o.isFull(hint.Shard)
}

func (o *out) passOver(shard uint32) {
	if s := o.stripe(); s != nil {
		s.refusedAt[shard] = o.Gateway.Env.Now()
	}
}

// callHome enters or reads a name's attempt, and makes the one that is in force.
func (o *out) callHome(c command.Command) {
	o.Call(o.home(), c, func(a *command.Answer) {
		switch home := &a.Outcome; {
		case home.Directed || home.Status == command.Done && home.Attempt == 0:
			o.attempt(0, o.home())
		case home.Status == command.Done:
			o.attempt(home.Attempt, home.Shard)
		default:
			o.Conclude(o.home(), home)
		}
	})
}

// hint names the shard for the client's next out of this bag, or is nil if that is narrow.
func (o *out) hint() *wire.Attempt {
	if o.Name != "" {
		return nil
	}
	switch shard, isWide := o.nextShard(); {
	case !isWide:
		return nil
	case o.hasGroups():
		return GroupHint(shard, o.lone)
	default:
		return &wire.Attempt{Number: 1, Shard: shard}
	}
}

// nextShard chooses where an out of this size should go. The open shards take turns, but for those that do not answer.
// While the home is full, a miss ends in a refusal, so full shards are left out too.
func (o *out) nextShard() (shard uint32, isWide bool) {
	g := o.room
	if !g.Cluster.View().IsListed(o.Space, o.lone) {
		return o.home(), false
	}
	open := g.Spans.OpenShards(o.Space, o.bagsHome(), o.lone)
	if len(open) < 2 {
		return o.home(), false
	}
	s := o.stripe()
	if s == nil {
		if g.stripes == nil || len(g.stripes) >= mostStripes {
			g.stripes = map[stripeKey]*stripe{}
		}
		s = &stripe{shard: open[g.Env.Random()%uint64(len(open))], refusedAt: map[uint32]time.Duration{}}
		g.stripes[stripeKey{o.Space, string(o.lone)}] = s
	}
	at, isOpen := slices.BinarySearch(open, s.shard)
	if isOpen && s.bytes >= stripeBytes {
		at, s.bytes = at+1, 0
	}
	isHomeFull := o.isFull(o.home())
	for range open {
		if s.shard = open[at%len(open)]; !g.Links.IsStuck(s.shard) && (!isHomeFull || !o.isFull(s.shard)) {
			break
		}
		at++
	}
	for _, run := range o.parcels[0].Runs {
		s.bytes += max(len(run.Tuples), int(run.Count)*leastTupleBytes)
	}
	return s.shard, true
}
