package leader

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A quota bounds a space's tuples on all shards together. So before a leader logs an out, it books the room with the
// leader of shard 0 (bookings.go), and learns what the other shards have booked. Of two outs that would not both fit, the
// later to be booked thus sees the earlier. A shard that grows books a little ahead, so that most outs do not wait.
//
// Nothing else waits for room, and no tuple's safety depends on it. So bookings are not logged, and a leader that gets no
// answer goes by the last. Each refusal is logged, or a late copy of its request could still run.

const (
	// bookEvery is how often a leader books, and so hears of the others, if nothing calls for that sooner.
	bookEvery = 250 * time.Millisecond
	// bookingPatience is how long writes wait for an answer.
	bookingPatience = 2 * time.Second
	// All shards together book at most 1/aheadShare of a quota ahead.
	aheadShare = 64
)

// quotas is what a leader knows of the spaces that have one.
type quotas struct {
	// bySpace follows view.
	bySpace map[uint64]*quota
	view    *topology.View
	// booking is the unanswered call, or nil. isDue asks for another as soon as possible.
	booking  *link.Call
	bookedAt time.Duration
	isDue    bool
	// isUnanswered is set while that call has outlasted bookingPatience.
	isUnanswered bool
	// bookedFor is the version of the catalog with which the last answered call was made.
	bookedFor uint64
}

type quota struct {
	space uint64
	name  string
	limit int64
	// booked is how much this shard may hold without asking again, and elsewhere what the others have booked.
	booked, elsewhere int64
	// aheadElsewhere is how much of that they have booked ahead, perhaps under a larger limit.
	aheadElsewhere int64
	// lastWanted is what it held or had writes for at the last booking.
	lastWanted int64
	// logged is the size of the outs that have been admitted and are not stored yet, here or elsewhere.
	logged int64
	// handed is what outs have stored on other shards, which may not have booked it yet. The latest did so at handedAt.
	handed   int64
	handedAt time.Duration
	// waiting are writes that need more room than is booked. The booking under way is for the first `covered` of them.
	waiting []*call
	covered int
}

// size is that of the whole space, as far as this leader knows.
func (l *leader) size(q *quota) int64 {
	return q.elsewhere - max(0, q.aheadElsewhere-q.limit/aheadShare) + l.ownSize(q)
}

func (l *leader) ownSize(q *quota) int64 { return l.machine.SizeOf(q.space).Bytes + q.logged }

func (l *leader) aheadBytes(q *quota) int64 {
	return q.limit / aheadShare / int64(l.quotas.view.Shards)
}

// growth returns the space to which a call would bring new tuples, or 0. Their size is 0 if it is not known yet.
func (c *call) growth() (space uint64, bytes int64) {
	switch asked := c.Command.(type) {
	case *command.Out:
		if !isExemptFromQuota(asked) {
			return asked.Space, int64(asked.Parcel.RowBytes())
		}
	case *command.BeginPut:
		if asked.Claim == nil {
			return asked.Space, int64(len(asked.Data))
		}
	case *command.PutPiece:
		if !asked.ForJob {
			return asked.Space, int64(len(asked.Data))
		}
	case *command.Ship:
		return asked.Move.Space, 0
	}
	return 0, 0
}

// isExemptFromQuota reports whether an Out puts back what a drain has taken, or is a record of a load that has begun.
func isExemptFromQuota(out *command.Out) bool {
	if out.Area == wire.Loading {
		return !slices.ContainsFunc(out.Parcel.Runs, func(run command.Run) bool { return beginsLoad.Matches(tuple.FirstRow(run.Tuples)) })
	}
	return wire.DrainOf(out.Name) != ""
}

var beginsLoad = tuple.MustParsePattern(loadMarkers.Pattern())

// serveWithinQuota serves a call that has just arrived, once its space has room for it.
func (l *leader) serveWithinQuota(c *call) {
	space, bytes := c.growth()
	q := l.quotas.bySpace[space]
	if q == nil {
		l.run(handlers[c.Kind].serve, c)
		return
	}
	isBooked := bytes > 0 && len(q.waiting) == 0 && l.ownSize(q)+bytes <= q.booked && l.size(q)+q.handed+bytes <= q.limit
	if isBooked || l.quotas.isUnanswered {
		l.admitOrRefuse(c, q, bytes)
		return
	}
	q.waiting, l.quotas.isDue = append(q.waiting, c), true
	l.markDirty()
}

// admitOrRefuse lets one write cross the limit, so that a full space refuses all. It leaves room to run the jobs.
func (l *leader) admitOrRefuse(c *call, q *quota, bytes int64) {
	size := l.size(q)
	out, isOut := c.Command.(*command.Out)
	switch {
	case l.quotas.bySpace[q.space] != q || size < q.limit && size+bytes <= q.limit+q.limit/limits.QuotaWriteMargin:
		c.quota, c.quotaBytes = q, bytes
		q.logged += bytes
		l.run(handlers[c.Kind].serve, c)
	case isOut && out.Attempt > 0 && out.Parcel.Shard != l.shard: // Its bag's home refuses it.
		l.proposeEnding(c, command.Missed)
	default:
		c.refuseForQuota(q)
		l.propose(c)
	}
}

func (c *call) refuseForQuota(q *quota) {
	c.become(&command.Close{Request: *c.request(), Ending: command.OverQuota})
	c.quota = q
}

// withholdForQuota changes a call that is about to be logged, if it would enlarge a full space or claim far above its limit.
// A Settle then only ends its claims.
func (l *leader) withholdForQuota(c *call) {
	q := l.quotas.bySpace[c.Space]
	if q == nil || l.size(q) < q.limit {
		return
	}
	if update, isUpdate := c.Command.(*command.Update); isUpdate {
		if grows, _ := l.machine.UpdateGrows(c.Space, &update.Update, &c.Decision); grows {
			c.refuseForQuota(q)
		}
	} else if c.Pick != nil && c.lease != nil && l.refusesClaims(q) {
		if l.dropPick(c); c.Kind == command.KindTake {
			c.refuseForQuota(q)
		}
	}
}

// refusesClaims is false for nil.
func (l *leader) refusesClaims(q *quota) bool {
	return q != nil && l.size(q) > q.limit+q.limit/limits.QuotaClaimMargin
}

// noteSizes follows each call that is applied while some space has a quota.
func (l *leader) noteSizes(c *call, outcome *command.Outcome) {
	if q := c.quota; q != nil {
		var posted int64
		if out, isOut := c.Command.(*command.Out); isOut && len(outcome.Receipts) > 0 {
			posted = l.bytesForOthers(out)
		}
		q.logged, c.quotaBytes = q.logged-c.quotaBytes+posted, posted
		if ending, isClose := c.Command.(*command.Close); isClose && ending.Ending == command.OverQuota && outcome.Code == string(errcode.DiskFull) {
			outcome.Message = q.refusal(l.size(q), c.lease != nil)
		}
	}
	if delivery, isDelivery := c.Command.(*command.Deliver); isDelivery {
		for i := range delivery.Messages {
			l.bookIfChanged(delivery.Messages[i].Space)
		}
	}
	l.bookIfChanged(c.Space)
}

// bytesForOthers is the size of what an out of groups passes on to other shards.
func (l *leader) bytesForOthers(out *command.Out) (bytes int64) {
	for _, run := range out.Parcel.Runs {
		if run.FanIn.Home != l.shard {
			bytes += int64(tuple.RowBytes(run.Tuples))
		}
	}
	return bytes
}

// handOverRoom leaves it to other shards to book what a call has stored there.
func (l *leader) handOverRoom(c *call) {
	if q := c.quota; c.quotaBytes > 0 {
		q.logged, q.handed, q.handedAt = q.logged-c.quotaBytes, q.handed+c.quotaBytes, l.now()
		c.quotaBytes = 0
	}
}

func (q *quota) refusal(size int64, isClaim bool) string {
	effect := "these tuples do not fit"
	if isClaim {
		effect = "no further job starts"
	}
	return fmt.Sprintf("the space %q holds %s and has a quota of %s, so %s; take tuples out, or have the quota raised",
		q.name, humanize.IBytes(uint64(size)), humanize.IBytes(uint64(q.limit)), effect)
}

func (l *leader) bookIfChanged(space uint64) {
	if q := l.quotas.bySpace[space]; q != nil {
		own := l.ownSize(q)
		l.quotas.isDue = l.quotas.isDue || own > q.booked || own < q.booked-2*l.aheadBytes(q)
	}
}

// followQuotas takes them from the catalog.
func (l *leader) followQuotas() {
	all, view := &l.quotas, l.host.links.View()
	if view == all.view {
		return
	}
	before := all.bySpace
	all.view, all.bySpace, all.isDue = view, map[uint64]*quota{}, true
	for _, space := range view.SpacesWithQuotas() {
		q := before[space.ID]
		if q == nil {
			q = &quota{space: space.ID, name: space.Name}
		}
		q.limit, all.bySpace[space.ID] = space.MaxBytes, q
		delete(before, space.ID)
	}
	for _, space := range slices.Sorted(maps.Keys(before)) {
		l.endWaits(before[space], len(before[space].waiting))
	}
}

func (l *leader) endWaits(q *quota, count int) {
	ended := q.waiting[:count]
	q.waiting, q.covered = slices.Clone(q.waiting[count:]), 0
	for _, c := range ended {
		_, bytes := c.growth()
		l.admitOrRefuse(c, q, bytes)
	}
}

func (l *leader) tickQuotas() {
	l.followQuotas()
	all := &l.quotas
	switch age := (l.now() - all.bookedAt) / all.view.TimeoutScale(); {
	case len(all.bySpace) == 0:
	case all.booking == nil:
		all.isDue = all.isDue || age >= bookEvery
		l.bookIfDue()
	case age >= bookingPatience && !all.isUnanswered:
		all.isUnanswered = true
		for _, space := range all.view.SpacesWithQuotas() {
			q := all.bySpace[space.ID]
			l.endWaits(q, len(q.waiting))
		}
	}
}

// bookIfDue books all spaces, so that a new quota finds their sizes known.
func (l *leader) bookIfDue() {
	all := &l.quotas
	if !all.isDue || all.booking != nil || len(all.bySpace) == 0 {
		return
	}
	book := &command.Book{Shard: l.shard, Sizes: slices.DeleteFunc(l.sizes(), func(size command.Size) bool { return all.bySpace[size.Space] != nil })}
	asked := map[uint64]int64{}
	for _, space := range all.view.SpacesWithQuotas() {
		q := all.bySpace[space.ID]
		if bytes := l.roomToBook(q); bytes > 0 {
			book.Sizes, asked[space.ID] = append(book.Sizes, command.Size{Space: space.ID, Bytes: bytes, Ahead: bytes - q.lastWanted}), bytes
		}
	}
	all.isDue, all.bookedAt = false, l.now()
	version := all.view.Version
	all.booking = l.host.links.Call(bookingShard, book, func(a *command.Answer) {
		all.booking, all.isUnanswered, all.bookedFor = nil, false, version
		l.booked(asked, a)
	})
}

func (l *leader) roomToBook(q *quota) int64 {
	wanted := l.ownSize(q)
	for _, c := range q.waiting {
		_, bytes := c.growth()
		wanted += bytes
	}
	room := wanted
	if wanted > q.lastWanted || len(q.waiting) > 0 {
		room += l.aheadBytes(q)
	}
	q.lastWanted, q.covered, q.booked = wanted, len(q.waiting), min(q.booked, room)
	return room
}

func (l *leader) booked(asked map[uint64]int64, a *command.Answer) {
	all := &l.quotas
	var others command.Sizes
	_, _ = others.UnmarshalMsg(a.Body) // a leader has encoded it
	elsewhere := map[uint64]command.Size{}
	for _, size := range others {
		elsewhere[size.Space] = size
	}
	for _, space := range all.view.SpacesWithQuotas() {
		q := all.bySpace[space.ID]
		if isWhole, size := a.Outcome.Status == command.Done, elsewhere[space.ID]; isWhole || size.Bytes > q.elsewhere {
			q.elsewhere, q.aheadElsewhere = size.Bytes, size.Ahead
		}
		q.booked = asked[space.ID]
		if all.bookedAt >= q.handedAt+bookEvery*all.view.TimeoutScale() {
			q.handed = 0
		}
		if q.handed == 0 || q.elsewhere+q.booked+q.handed <= q.limit { // Otherwise only a later booking can tell.
			l.endWaits(q, q.covered)
		}
		l.bookIfChanged(space.ID)
	}
	l.markDirty()
}

func (l *leader) stopBooking() {
	if l.quotas.booking != nil {
		l.host.links.Withdraw(l.quotas.booking, nil)
	}
}
