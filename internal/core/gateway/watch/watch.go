// Package watch serves watches. Readers at the same position share their calls.
package watch

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/gateway/watchcursor"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has the watches of one gateway.
type Room struct {
	*kernel.Gateway
	pulls pulls
}

// New returns the room of one gateway.
func New(g *kernel.Gateway) *Room { return &Room{Gateway: g} }

// OperationFor returns the operation of a watch.
func (g *Room) OperationFor() kernel.Operation { return &watch{room: g} }

// Bytes is the memory of the watches' calls and answers.
func (g *Room) Bytes() int { return g.pulls.bytes }

// watch waits for one page of the matches that its cursor has not seen. It has a pull on each shard of the pattern's
// span, and on each other shard where the cursor has seen something, since the span may be stale. models/watch.pml checks this.
type watch struct {
	kernel.ReadOnly
	room *Room
	// parts are in rising order of shard.
	parts    []*watchPart
	follower *span.Follower
	isDue    bool
	// isPolling is set while it has a timer for a greeting.
	isPolling bool
	// A cursor that hasProgressed is worth a reply without tuples from reportAt on.
	hasProgressed bool
	reportAt      time.Duration
}

// watchPart has no Position until its shard has first been greeted.
type watchPart struct {
	watchcursor.Part
	pull  *pull
	place *list.Element
	// isOwn says that the pull was made for this part.
	isOwn, isGreeting bool
	greetedAt         time.Duration
}

const (
	// The pulls of a watch together ask for pulledBytes, unless one would get less than leastPulledBytes.
	pulledBytes, leastPulledBytes = 2 * limits.BatchBytes, 8 << 10
	// A reply takes no further answer once it has pageRunsBytes of runs.
	pageRunsBytes = 16 << 10
	// A page waits for a greeting for up to greetingWait, and looks in every greetingPoll whether that shard is down.
	greetingWait, greetingPoll = kernel.UnreachableAfter, 100 * time.Millisecond
)

var errLongCursor = errcode.New(errcode.TooLarge,
	"the watch's cursor is over the limit of %d bytes; begin the pattern with a value", limits.WatchCursorBytes)

func (o *watch) Validate(*kernel.Preparer) error {
	if o.Area != wire.Waiting {
		return errcode.New(errcode.Invalid, "only waiting tuples can be watched")
	}
	if o.Numbers&^o.Parsed.NumberWildcards() != 0 {
		return errcode.New(errcode.Invalid, "numbers may name only wildcards for an int or a float, after the first field")
	}
	if len(o.Cursor) == 0 {
		return nil
	}
	if len(o.Cursor) > 2*limits.WatchCursorBytes { // It may have a page.
		return errLongCursor
	}
	cursor, ok := watchcursor.Read(o.Cursor, o.Placement.Shards)
	switch {
	case !ok || cursor.Pattern != xxhash.Sum64(o.Pattern):
		return command.ErrWatchCursor
	case cursor.Space != o.Space:
		return errcode.New(errcode.NoSpace, "the cursor is from another space, or from before this one was emptied; watch again without it")
	}
	for _, part := range cursor.Parts {
		o.parts = append(o.parts, &watchPart{Part: part})
	}
	return nil
}

func (o *watch) Start() {
	g := o.room
	o.reportAt = g.Env.Now() + kernel.LongestPage
	o.follower = g.Spans.Follow(o.watchedSpan(), func(span.Span) { o.markDue() })
	o.markDue()
}

func (o *watch) watchedSpan() span.Span {
	if o.Numbers == 0 {
		return o.Span
	}
	open := tuple.MustParsePattern(o.Parsed.Opened(o.Numbers))
	if o.Placement.SplitsNumbers {
		return span.Of(open, &o.Placement)
	}
	return o.Span.Covering(open)
}

func (o *watch) markDue() {
	if !o.isDue {
		o.isDue, o.room.pulls.due = true, append(o.room.pulls.due, o)
	}
}

func (o *watch) Leave() {
	for _, part := range o.parts {
		o.release(part)
	}
	if o.follower != nil {
		o.follower.Stop()
	}
}

func (o *watch) release(part *watchPart) {
	if part.pull != nil {
		o.room.leavePull(part.pull, part.place)
		part.pull = nil
	}
}

func (o *watch) Needs(shards func(uint32) bool) bool {
	return slices.ContainsFunc(o.parts, func(part *watchPart) bool { return shards(part.Shard) })
}

// watchPage is a reply while it is being filled.
type watchPage struct {
	batches          [][]byte
	parts            watchcursor.Page
	count            uint64
	bytes, runsBytes int
}

// advance replies with the answers that have come, and otherwise makes sure that every part has a pull.
func (o *watch) advance() {
	if o.followSpan(); o.awaitsGreetings() {
		return
	}
	var page watchPage
	first := int(o.Gateway.Env.Random() % uint64(len(o.parts)))
	for i := 0; i < len(o.parts) && !o.Ended(); i++ {
		if part := o.parts[(first+i)%len(o.parts)]; !part.isGreeting {
			o.collect(part, &page)
		}
	}
	if page.count > 0 || o.hasProgressed && o.Gateway.Env.Now() >= o.reportAt {
		o.send(&page)
	}
}

// awaitsGreetings reports whether the page must wait, or the request has ended. A greeting ends with its request, and while
// other shards stream, each request is answered at once. So a page waits for those of the shards that are not down.
func (o *watch) awaitsGreetings() bool {
	awaits := false
	for _, part := range o.parts {
		if !part.isGreeting && part.pull == nil && !o.joins(part) {
			return true
		}
		if p := part.pull; p != nil && p.outcome.Status == command.Missed {
			o.room.retirePull(p)
			o.release(part)
			o.greet(part)
		}
		awaits = awaits || part.isGreeting && !o.Gateway.Links.IsStuck(part.Shard) && o.Gateway.Env.Now() < part.greetedAt+greetingWait
	}
	if awaits && !o.isPolling {
		o.isPolling = true
		o.Later(greetingPoll, func() {
			o.isPolling = false
			o.markDue()
		})
	}
	return awaits
}

// followSpan adds a part for each new shard, and removes those that the cursor does not need.
func (o *watch) followSpan() {
	o.parts = slices.DeleteFunc(o.parts, func(part *watchPart) bool {
		if o.follower.Has(part.Shard) {
			return false
		}
		if position, _ := command.ReadPosition(part.Position); len(position.Bags) > 0 {
			return false
		}
		o.release(part)
		return true
	})
	for _, shard := range o.follower.Shards() {
		if i, found := slices.BinarySearchFunc(o.parts, shard, func(part *watchPart, shard uint32) int { return cmp.Compare(part.Shard, shard) }); !found {
			o.parts = slices.Insert(o.parts, i, &watchPart{Part: watchcursor.Part{Shard: shard}})
			o.greet(o.parts[i])
		}
	}
}

// greet learns a shard's present instant, so that the watch shares no answer from before it began.
// After a change of leader, it also has the shard check that the part's instant is in its past.
func (o *watch) greet(part *watchPart) {
	part.isGreeting, part.greetedAt = true, o.Gateway.Env.Now()
	o.Call(part.Shard, &command.Follow{Query: command.Query{Space: o.Space}, At: part.At}, func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			o.Conclude(part.Shard, &a.Outcome)
			return
		}
		if part.Position == nil {
			part.Position = wire.Append(nil, &command.Position{})
		} else {
			o.hasProgressed = true // The shard will forget the earlier leader in time.
		}
		part.At, part.isGreeting = a.Shown.Followed.At, false
		o.markDue()
	})
}

func (o *watch) most() uint32 { return cmp.Or(o.Max, limits.BatchTuples) }

// collect adds at most one answer with tuples to the page, and leaves the part with its next pull. It may end the request.
func (o *watch) collect(part *watchPart, page *watchPage) {
	for hasAdded := false; !part.isGreeting && (part.pull != nil || o.joins(part)); o.release(part) {
		p := part.pull
		isStale := p.followed != nil && p.followed.At.Entries < part.At.Entries
		switch {
		case p.outcome.Status == command.Undecided:
			return
		case p.outcome.Status == command.Refused:
			o.Conclude(part.Shard, &p.outcome)
			return
		case p.followed == nil:
			o.room.retirePull(p)
			o.greet(part)
		case isStale && part.isOwn:
			o.Fail(command.ErrOtherHistory)
			return
		case isStale:
			o.room.retirePull(p)
		case hasAdded || !page.hasRoomFor(&p.outcome, o.most()):
			return
		default:
			part.At, part.Position, o.hasProgressed = p.followed.At, p.followed.Position, true
			if hasAdded = p.outcome.Count > 0; hasAdded {
				page.add(part.Shard, p)
			}
		}
	}
}

// joins gives a part its pull, or ends the request.
func (o *watch) joins(part *watchPart) bool {
	bytes := uint32(min(max(pulledBytes/len(o.parts), leastPulledBytes), limits.BatchBytes))
	key := pullKey{space: o.Space, tenure: part.At.Tenure, shard: part.Shard, max: o.most(), bytes: bytes, pattern: o.Text, position: string(part.Position), numbers: o.Numbers}
	if part.pull, part.place, part.isOwn = o.room.joinPull(key, o); part.pull == nil {
		o.Fail(kernel.ErrCrowded)
	}
	return part.pull != nil
}

func (p *watchPage) hasRoomFor(answer *command.Outcome, most uint32) bool {
	return p.count == 0 || p.count+answer.Count <= uint64(most) && p.bytes+len(answer.Tuples) <= limits.BatchBytes && p.runsBytes < pageRunsBytes
}

func (p *watchPage) add(shard uint32, from *pull) {
	p.batches, p.parts = append(p.batches, from.outcome.Tuples), append(p.parts, watchcursor.PagePart{Shard: shard, Runs: from.followed.Runs})
	p.count, p.bytes, p.runsBytes = p.count+from.outcome.Count, p.bytes+len(from.outcome.Tuples), p.runsBytes+len(from.followed.Runs)
}

func (o *watch) send(page *watchPage) {
	cursor := watchcursor.Cursor{Space: o.Space, Pattern: xxhash.Sum64(o.Pattern), Parts: make([]watchcursor.Part, 0, len(o.parts))}
	for _, part := range o.parts {
		if part.Position != nil {
			cursor.Parts = append(cursor.Parts, part.Part)
		}
	}
	reply := &wire.Reply{Count: page.count, Cursor: watchcursor.Seal(&cursor), Body: watchcursor.Seal(&page.parts)}
	switch {
	case len(reply.Cursor) > limits.WatchCursorBytes:
		reply = kernel.ErrorReply(errLongCursor)
	case len(page.batches) == 1: // Its readers share one copy.
		reply.Tuples = page.batches[0]
	default:
		reply.Tuples = slices.Concat(page.batches...)
	}
	o.Reply(reply)
}
