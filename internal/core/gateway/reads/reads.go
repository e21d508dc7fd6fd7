// Package reads serves rd and rdp, and the reads that come with a claim or a finish. It keeps copies of matches that seldom change.
package reads

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Every directed read goes through here: an rd or rdp, a read that a claim brings, and the
// precheck of a keep-best. A read always waits for a call that is sent after the read began, so it
// takes effect at an instant within its own time, when the shard's leader serves that call.
//
// The call is one of two. A fetch reads the pattern, for all the equal reads of a turn. A version check
// asks only for the versions of bags, for all the reads on one shard that the gateway has a copy for.
// A version never repeats, so if a bag still has the one that a copy was fetched at, the copy is what
// a fetch would have returned. Otherwise the read goes on to a fetch. models/copies.pml checks this.

// An optional read waits for a call for ReadTimeout. It must outlast a busy cluster's reads, since whatever is done in their
// place would only make them slower. So it waits slowChecks times as long as version checks have lately taken, up to busyReadTimeout.
const ReadTimeout, busyReadTimeout, slowChecks = 400 * time.Millisecond, 4 * time.Second, 4

var (
	// checksInFlight, for each shard, makes version checks serve more reads as the load grows. On a long
	// round trip, reads would wait for a good part of it. So up to SpacedChecks go if they are CheckGap apart.
	checksInFlight, SpacedChecks = threshold.Of(2, 1), threshold.Of(12, 2)
	// bagsPerCheck keeps a version check small.
	bagsPerCheck = threshold.Of(256, 2)
)

// CheckGap is the spacing from which more version checks may be in flight.
const CheckGap = 300 * time.Microsecond

// Read is one request for the oldest match of a directed pattern. Its first five fields are set before it starts.
type Read struct {
	reader reader
	lookup *lookup
	// blocks makes the read wait for a match, and optional gives it up if it is slow.
	blocks, optional bool
	// takesDigest says that the digest of a large match will do.
	takesDigest bool

	// call is the one that it waits for, or nil. copy is what a version check is to confirm.
	call *sharedCall
	copy *matchCopy
	// outcome is Done, None, Wide or a refusal, or nil if the read was given up. Reads share it.
	outcome *readOutcome
}

// reader is told once that its read has ended, unless it has left, and never before reads.start returns.
type reader interface {
	Heard(*Read)
	Origin() link.Origin
}

// Match is the tuple that was read, or nil.
func (r *Read) Match() []byte {
	if r.outcome == nil {
		return nil
	}
	return r.outcome.Tuples
}

func (r *Read) Leave() {
	c := r.call
	if c == nil {
		return
	}
	r.call = nil
	c.waiting--
	if c.waiting == 0 && c.sent != nil {
		c.members = nil
		c.links.Withdraw(c.sent, nil)
	}
}

func (r *Read) end(outcome *readOutcome) {
	r.Leave()
	r.outcome = outcome
	r.reader.Heard(r)
}

// sharedCall is a call that reads may join until it is sent. It is withdrawn when all have left.
type sharedCall struct {
	links *link.Links
	sent  *link.Call
	// members that have left have another call, or none.
	members []*Read
	waiting int
	// deadline is that of its optional reads, or 0 if it has had none.
	deadline time.Duration
}

func (c *sharedCall) each(visit func(*Read)) {
	for _, r := range c.members {
		if r.call == c {
			visit(r)
		}
	}
}

// fetch reads one pattern.
type fetch struct {
	sharedCall
	lookup  *lookup
	command command.Read
	// origin is that of its first reader.
	origin link.Origin
	// needsTuple is set unless all its readers take digests.
	needsTuple bool
}

// versionCheck reads the versions of some bags on one shard.
type versionCheck struct {
	sharedCall
	bags []*bag
	// turn is the one at whose end it was sent.
	turn   uint64
	sentAt time.Duration
}

// checker makes the version checks of one shard in one space.
type checker struct {
	space uint64
	shard uint32
	// next has yet to be sent, and may be nil.
	next     *versionCheck
	inFlight []*link.Call
	sentAt   time.Duration
}

// Room is the directed reads of a gateway.
type Room struct {
	gateway *kernel.Gateway
	prober  *probes.Room
	lookups lookups
	// turn counts the gateway's turns.
	turn uint64
	// fetches and checkers have calls to send.
	fetches  []*fetch
	checkers []*checker
	// timed are the calls with a deadline.
	timed []*sharedCall
	// slowestCheck fades by half in about a second and a half.
	slowestCheck time.Duration
	// These serve claimReads. replies counts them, pattern is scratch memory, and spare is one that
	// ended as it started, so that nothing refers to it.
	replies uint64
	pattern []byte
	spare   *claimReads
}

// New returns those of a gateway. Copies of tuples may use a sixty-fourth of its memory.
func New(g *kernel.Gateway, prober *probes.Room) *Room {
	return &Room{gateway: g, prober: prober, lookups: newLookups(g.Memory / 64)}
}

// StartOptional starts a read of a directed pattern that is given up if it is slow, unless r has been started before.
func (rs *Room) StartOptional(r *Read, reader reader, q command.Query, placement *tuple.Placement) {
	if r.lookup == nil {
		*r = Read{reader: reader, lookup: rs.lookups.find(q, placement), optional: true}
		rs.start(r)
	}
}

// Bytes is the memory of the lookups and their copies.
func (rs *Room) Bytes() int { return rs.lookups.bytes }

func (rs *Room) start(r *Read) {
	l := r.lookup
	if l.hasLikelyCopyFor(r) && (!r.blocks || l.copy.outcome.Status == command.Done) && l.bag.checker.hasRoomFor(l.bag) {
		r.copy = l.copy
		rs.join(rs.checkFor(l.bag), r)
	} else {
		rs.fetch(r)
	}
}

// startSince is start for a read that may take effect at any time after the end of an earlier turn. If a check that was
// sent since then has confirmed its copy, it sets the outcome and reports true, and the reader is not told.
func (rs *Room) startSince(turn uint64, r *Read) (ended bool) {
	l := r.lookup
	switch {
	case !l.hasLikelyCopyFor(r):
		rs.fetch(r)
	case l.bag.confirmed == l.copy.version && l.bag.confirmedAfter >= turn:
		r.outcome = &l.copy.outcome
		return true
	case l.bag.lastCheck != nil && l.bag.lastCheck.turn >= turn && l.bag.lastCheck.waiting > 0:
		r.copy = l.copy
		rs.join(&l.bag.lastCheck.sharedCall, r)
	default:
		rs.start(r)
	}
	return false
}

// checkSoon has a bag's version checked, for reads that are yet to start.
func (rs *Room) checkSoon(b *bag) {
	if b.isSteady && b.listedIn == nil && b.checker.hasRoomFor(b) {
		rs.join(rs.checkFor(b), &Read{reader: nobody{}, optional: true})
	}
}

// nobody reads only to keep a version check from being withdrawn. Its read has no lookup.
type nobody struct{}

func (nobody) Heard(*Read) {}

func (nobody) Origin() link.Origin { return link.Origin{} }

func (rs *Room) join(c *sharedCall, r *Read) {
	r.call, c.members, c.waiting = c, append(c.members, r), c.waiting+1
	if r.optional && c.deadline == 0 {
		c.deadline, rs.timed = rs.gateway.Env.Now()+min(max(slowChecks*rs.slowestCheck, ReadTimeout), busyReadTimeout), append(rs.timed, c)
	}
}

// fetch has a read join this turn's fetch of its pattern. Only a probe's answer can be copied, so
// a blocking read probes first if its pattern had a match last time.
func (rs *Room) fetch(r *Read) {
	l, ifNone := r.lookup, command.Probe
	if r.blocks && (!l.matched || l.bag == nil) {
		ifNone = command.Wait
	}
	f := l.unsent[ifNone]
	if f == nil {
		f = &fetch{sharedCall: sharedCall{links: rs.gateway.Links}, lookup: l, origin: r.reader.Origin()}
		f.command = command.Read{Query: l.query, IfNone: ifNone, WantVersion: ifNone == command.Probe && l.bag != nil}
		l.unsent[ifNone], rs.fetches = f, append(rs.fetches, f)
	}
	f.needsTuple = f.needsTuple || !r.takesDigest
	rs.join(&f.sharedCall, r)
}

func (rs *Room) fetched(f *fetch, a *command.Answer) {
	outcome := &readOutcome{Outcome: a.Outcome}
	f.lookup.matched = outcome.Status == command.Done
	if len(a.Versions) == 1 && (outcome.Status == command.Done || outcome.Status == command.None) {
		f.lookup.bag.hear(a.Versions[0], rs.gateway.Env.Now())
		rs.lookups.keepCopy(f.lookup, a.Versions[0], outcome, f.needsTuple)
	}
	f.each(func(r *Read) {
		if r.blocks && outcome.Status == command.None {
			r.Leave()
			rs.fetch(r)
		} else {
			r.end(outcome)
		}
	})
}

func (c *checker) hasRoomFor(b *bag) bool {
	return c.next == nil || b.listedIn == c.next || len(c.next.bags) < bagsPerCheck
}

// checkFor returns the next version check of a bag's shard, which then covers that bag.
func (rs *Room) checkFor(b *bag) *sharedCall {
	c := b.checker
	if c.next == nil {
		c.next, rs.checkers = &versionCheck{sharedCall: sharedCall{links: rs.gateway.Links}}, append(rs.checkers, c)
	}
	if b.listedIn != c.next {
		b.listedIn, c.next.bags = c.next, append(c.next.bags, b)
	}
	return &c.next.sharedCall
}

// sendCheck sends the next version check, unless too many are in flight.
func (rs *Room) sendCheck(c *checker) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(call *link.Call) bool { return !call.Waiting() })
	check, now, most := c.next, rs.gateway.Env.Now(), checksInFlight
	if now-c.sentAt >= CheckGap {
		most = SpacedChecks
	}
	if len(c.inFlight) >= most && check.waiting > 0 {
		return
	}
	c.next = nil
	versions := &command.BagVersions{Space: c.space, Patterns: make([][]byte, len(check.bags))}
	for i, b := range check.bags {
		versions.Patterns[i], b.listedIn, b.lastCheck = b.pattern, nil, check
	}
	check.turn, check.sentAt, c.sentAt = rs.turn, now, now
	if check.waiting > 0 {
		check.sent = rs.gateway.Links.Call(c.shard, versions, func(a *command.Answer) { rs.checked(check, a) })
		c.inFlight = append(c.inFlight, check.sent)
	}
}

func (rs *Room) checked(check *versionCheck, a *command.Answer) {
	now := rs.gateway.Env.Now()
	rs.slowestCheck = max(rs.slowestCheck, now-check.sentAt)
	for i, b := range check.bags {
		var version command.BagVersion // a refusal has none, and confirms nothing
		if i < len(a.Versions) {
			version = a.Versions[i]
		}
		b.hear(version, now)
		b.confirmed, b.confirmedAfter = version, check.turn
	}
	check.each(func(r *Read) {
		switch {
		case r.lookup == nil:
			r.Leave()
		case r.copy.version == r.lookup.bag.version:
			r.end(&r.copy.outcome)
		default:
			r.Leave()
			rs.fetch(r)
		}
	})
}

// Flush sends the calls that this turn's reads have joined.
func (rs *Room) Flush() {
	for _, f := range rs.fetches {
		f.lookup.unsent[f.command.IfNone] = nil
		if f.waiting > 0 {
			f.sent = rs.gateway.Links.CallFor(f.origin, f.lookup.shard, &f.command, func(a *command.Answer) { rs.fetched(f, a) })
		}
	}
	clear(rs.fetches)
	rs.fetches = rs.fetches[:0]
	for _, c := range rs.checkers {
		rs.sendCheck(c)
	}
	rs.checkers = slices.DeleteFunc(rs.checkers, func(c *checker) bool { return c.next == nil })
	rs.turn++
}

// Tick gives up the optional reads that have waited too long.
func (rs *Room) Tick() {
	now := rs.gateway.Env.Now()
	rs.slowestCheck -= rs.slowestCheck / 100
	for _, c := range rs.timed {
		if now >= c.deadline {
			c.each(func(r *Read) {
				if r.optional {
					r.end(nil)
				}
			})
			c.deadline = 0
		}
	}
	rs.timed = slices.DeleteFunc(rs.timed, func(c *sharedCall) bool {
		return c.deadline == 0 || c.waiting == 0 && c.sent != nil
	})
}
