package leader

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/inspect"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A quota bounds a space's tuples on all shards together. So before a leader logs a write that grows the space, it books
// the room with the leader of shard 0 (booking.go, ledger.go), and learns what the others have booked. Of two writes that
// would not both fit, the later to be booked thus sees the earlier.
//
// A write is admitted only within granted room, and by a size that leaves no shard out. It is refused only by sizes that
// their shards have confirmed since it came. Between the two it waits. Takes and endings never do.
// Each refusal is logged, or a late copy of its request could still run.

// quotas is what a leader knows of the spaces that have one.
type quotas struct {
	// bySpace follows view.
	bySpace map[uint64]*quota
	view    *topology.View
	booker
	// finding are the calls of put_backs.go that may be unanswered.
	finding []*link.Call
}

type quota struct {
	space uint64
	name  string
	limit int64
	// booked is how much this shard may hold without asking again, and elsewhere what the others have booked.
	booked    int64
	elsewhere command.Total
	// keptElsewhere is what named takes keep on the other shards that are heard.
	keptElsewhere int64
	// heldElsewhere is what claims go by. It is what the shards that were heard since heldAt have stored.
	heldElsewhere int64
	heldAt        time.Duration
	// isUnsized is set from followedAt until heldElsewhere is first known, or until that has taken too long. No job starts meanwhile.
	isUnsized  bool
	followedAt time.Duration
	// confirmedAt is a time since which all shards that have booked room have been heard, other than the silent ones.
	confirmedAt time.Duration
	// lastWanted is what it held or had writes for at the last booking.
	lastWanted int64
	// forWrites is the part of that which is left for the waiting writes. Results that arrive meanwhile do not use it up.
	forWrites int64
	// logged is the size of the writes that have been admitted and are not applied yet.
	logged int64
	// posted are the tuples that other shards have yet to get, or to book. postedBytes is their sum.
	posted      []postedRoom
	postedBytes int64
	// waiting are the writes that can be neither admitted nor refused yet. The booking under way is for the first `covered` of them.
	waiting []waitingWrite
	covered int
	// standIns are by the key of their trial.
	standIns map[uint64]*standIn
}

type waitingWrite struct {
	call      *call
	bytes     int64
	since     time.Duration
	isStalled bool
	// trials are those for which a Try waits.
	trials []growingTrial
}

// most is the size of the whole space if this shard holds own. It is an upper bound, unless elsewhere is partial.
// Room that was booked ahead under a larger limit counts only as far as this one allows it.
func (q *quota) most(own int64) int64 {
	return own + q.elsewhere.Bytes - max(0, q.elsewhere.Ahead-q.limit/aheadShare)
}

// least leaves out the shards that are silent.
func (q *quota) least(own int64) int64 { return max(own, q.most(own)-q.elsewhere.Silent) }

// fits lets one write cross the limit, so that a full space refuses all. It leaves room to run the jobs.
func (q *quota) fits(size, bytes int64) bool {
	return size < q.limit && size+bytes <= q.limit+q.limit/limits.QuotaWriteMargin
}

func (l *leader) ownSize(q *quota) int64 {
	return l.machine.SizeOf(q.space).Bytes + q.logged + q.postedBytes
}

// growth is command.SizeOf, but for the writes that no quota holds back.
func (c *call) growth() (space uint64, bytes int64) {
	if out, ok := c.Command.(*command.Out); ok && isExemptFromQuota(out) {
		return 0, 0
	}
	return command.SizeOf(c.Command)
}

// isExemptFromQuota reports whether an Out is a record of a load that has begun.
func isExemptFromQuota(out *command.Out) bool {
	return out.Area == wire.Loading && !slices.ContainsFunc(out.Parcel.Runs, func(run command.Run) bool { return beginsLoad.Matches(tuple.FirstRow(run.Tuples)) })
}

var beginsLoad = tuple.MustParsePattern(inspect.LoadMarkers.Pattern())

// serveWithinQuota serves a call that has just arrived, once its space has room for it.
func (l *leader) serveWithinQuota(c *call) {
	if l.quotas.bySpace[c.Space] == nil || !l.servesPutBack(c) {
		l.serveGrowth(c)
	}
}

func (l *leader) serveGrowth(c *call) {
	space, bytes := c.growth()
	if q := l.quotas.bySpace[space]; q == nil || l.admitsAtOnce(c, q, bytes) {
		l.run(handlers[c.Kind].serve, c)
	}
}

// admitsAtOnce gives a write room that is booked already, or else has it wait for the next booking.
func (l *leader) admitsAtOnce(c *call, q *quota, bytes int64) bool {
	if own := l.ownSize(q) + bytes; bytes > 0 && len(q.waiting) == 0 && q.isGranted(own) && q.most(own) <= q.limit && !l.keepsTooMuch(q) {
		c.takeRoom(q, bytes)
		return true
	}
	if l.isRepeat(c) {
		return true
	}
	c.allowWithdrawal()
	q.waiting, l.quotas.isDue = append(q.waiting, waitingWrite{call: c, bytes: bytes, since: l.now()}), true
	l.markDirty()
	return false
}

// isRepeat reports whether a write has its outcome already, and so needs no room.
func (l *leader) isRepeat(c *call) bool {
	isRecorded := c.Kind == command.KindOut || c.Kind == command.KindUpdate && !c.holdsRoomOnly || c.Kind == command.KindShip
	return isRecorded && l.machine.Requests.Verdict(c.Command).Status != command.Undecided
}

func (l *leader) keptBytes(q *quota) int64 {
	return l.machine.Requests.KeptBytes(q.space) + q.keptElsewhere
}

// keepsTooMuch is a bound of its own, since a space that named takes have drained must have room again.
func (l *leader) keepsTooMuch(q *quota) bool {
	return l.keptBytes(q) >= q.mostKept()
}

// keepsFarTooMuch also stops what can keep more without a write. The jobs that the space had by then have all had room to run.
func (l *leader) keepsFarTooMuch(q *quota) bool { return q != nil && l.keptBytes(q)/2 >= q.mostKept() }

func (q *quota) mostKept() int64 { return max(limits.KeptQuotas*q.limit, limits.LeastKeptBytes) }

func (l *leader) refusalForKept(q *quota) string {
	return fmt.Sprintf("the space %q has a quota of %s, and its takes, claims and updates with request IDs keep %s for their retries; "+
		"call `acknowledge` with each one's ID and pattern, or have the quota raised",
		q.name, humanize.IBytes(uint64(q.limit)), humanize.IBytes(uint64(l.keptBytes(q))))
}

func (q *quota) isGranted(own int64) bool { return own <= q.booked && !q.elsewhere.IsPartial }

func (c *call) takeRoom(q *quota, bytes int64) {
	c.quota, c.quotaBytes = q, bytes
	q.logged += bytes
}

func (c *call) returnRoom() {
	if c.quota != nil {
		c.quota.logged -= c.quotaBytes
		c.quota, c.quotaBytes = nil, 0
	}
}

// endWaits admits or refuses the writes that the last booking was for, in order, as far as its answer allows.
// Those that fit pass those that can be neither admitted nor refused, but the steps of a longer write never pass each other.
func (l *leader) endWaits(q *quota) {
	var passed []waitingWrite
	defer func() {
		if len(passed) > 0 {
			q.waiting, q.covered = append(passed, q.waiting...), q.covered+len(passed)
		}
	}()
	arrived, hasPassedStep := l.arrivedBytes(q), false
	for ; q.covered > 0; q.covered-- {
		w, own := q.waiting[0], l.ownSize(q)
		certain := own - arrived
		if q.confirmedAt >= w.since {
			certain = q.least(certain)
		}
		switch {
		case w.call.EndsIfWithdrawn():
		case hasPassedStep && w.call.isStep():
			passed = append(passed, w)
		case l.keepsTooMuch(q):
			l.refuseWrite(w.call, l.refusalForKept(q))
		case q.mayBook(own, w.bytes) && w.bytes <= q.forWrites:
			q.forWrites -= w.bytes
			w.call.takeRoom(q, w.bytes)
			l.serveWithRoom(w.call)
		case !q.fits(certain, w.bytes):
			l.refuseWrite(w.call, q.refusal(certain, "these tuples do not fit"))
		case q.mayBook(own, w.bytes):
			l.quotas.isDue = true
			return
		default:
			passed, hasPassedStep = append(passed, w), hasPassedStep || w.call.isStep()
		}
		q.waiting = kernel.DropFirst(q.waiting)
	}
}

// isStep reports whether a write may be one of a series, such as a piece of a value.
func (c *call) isStep() bool {
	return c.holdsRoomOnly || c.Kind != command.KindOut && c.Kind != command.KindUpdate
}

func (l *leader) serveWithRoom(c *call) {
	if !c.holdsRoomOnly {
		l.run(handlers[c.Kind].serve, c)
	}
}

func (l *leader) refuseWrite(c *call, refusal string) {
	if try, isTry := c.Command.(*command.Try); isTry {
		if c.refusal = refusal; !c.holdsRoomOnly {
			l.refuseGrowingTrials(c, try, refusal)
		}
		return
	}
	if out, isOut := c.Command.(*command.Out); isOut && out.Attempt > 0 && out.Parcel.Shard != l.shard { // Its bag's home refuses it.
		l.match.ProposeEnding(&c.matching, command.Missed)
		return
	}
	if ship, isShip := c.Command.(*command.Ship); isShip { // It may have nothing left to move.
		c.refusal = refusal
		l.serveShip(c, ship)
		return
	}
	c.refuseForQuota(refusal)
	l.propose(c)
}

func (c *call) refuseForQuota(refusal string) {
	c.Become(&command.Close{Request: *c.Request(), Ending: command.OverQuota})
	c.refusal = refusal
}

func (q *quota) refusal(size int64, effect string) string {
	return fmt.Sprintf("the space %q holds %s and has a quota of %s, so %s; take tuples out, or have the quota raised",
		q.name, humanize.IBytes(uint64(size)), humanize.IBytes(uint64(q.limit)), effect)
}

// withholdForQuota changes a call that is about to be logged, if it would claim or keep an answer far above its space's limit.
// A Settle then only ends its claims. It also refuses a move that has found a match for a full space.
func (l *leader) withholdForQuota(c *call) {
	if c.ShippingRefusal() != "" && c.Pick != nil {
		l.match.DropPick(&c.matching)
		c.refuseForQuota(c.ShippingRefusal())
		return
	}
	q, claims := l.quotas.bySpace[c.Space], c.Pick != nil && c.Lease != nil
	var refusal string
	switch {
	case (claims || c.Kind == command.KindUpdate && c.IsNamed()) && l.keepsFarTooMuch(q):
		refusal = l.refusalForKept(q)
	case claims && l.refusesClaims(q):
		refusal = q.refusal(l.recentSize(q), "no further job starts")
	case claims && c.Kind == command.KindSettle && q != nil && q.isUnsized:
	default:
		return
	}
	if claims {
		l.match.DropPick(&c.matching)
	} else {
		c.Decision = command.Decision{}
	}
	if c.Kind != command.KindSettle {
		c.refuseForQuota(refusal)
	}
}

// refusesClaims is false for nil.
func (l *leader) refusesClaims(q *quota) bool {
	return l.keepsFarTooMuch(q) || q != nil && l.recentSize(q) > q.limit+q.limit/limits.QuotaClaimMargin
}

// recentSize has only what was heard lately, since another shard's outage must not keep a job from its worker.
func (l *leader) recentSize(q *quota) int64 {
	own := l.machine.SizeOf(q.space).Bytes
	if l.isTooOldForClaims(q.heldAt) {
		return own
	}
	return own + q.heldElsewhere
}

func (l *leader) isTooOldForClaims(at time.Duration) bool {
	return l.now()-at > 2*bookingSilence*l.quotas.view.TimeoutScale()
}

// lacksSizeFor reports whether a claim must wait for this leader to hear what the other shards hold.
func (l *leader) lacksSizeFor(c *call) bool {
	q := l.quotas.bySpace[c.Space]
	return q != nil && q.isUnsized && (c.Kind == command.KindReserveJob || c.Lease != nil && c.Kind != command.KindSettle)
}

func (l *leader) resumeClaims(q *quota) {
	if q.isUnsized {
		q.isUnsized = false
		l.serveEarlyCalls()
	}
}

// noteSizes follows each call that is applied while some space has a quota.
func (l *leader) noteSizes(c *call, outcome *command.Outcome) {
	if out, isOut := c.Command.(*command.Out); isOut && c.quota != nil {
		c.quota.notePosted(out, outcome.Receipts)
	}
	if take, isTake := c.Command.(*command.Take); isTake && take.Move != nil && outcome.Status == command.Done && l.quotas.bySpace[take.Move.Space] != nil {
		l.noteMoved(l.quotas.bySpace[take.Move.Space], outcome.Receipts)
	}
	c.returnRoom()
	if c.refusal != "" && outcome.Code == string(errcode.DiskFull) {
		outcome.Message, outcome.IsForQuota = c.refusal, true
	}
	if delivery, isDelivery := c.Command.(*command.Deliver); isDelivery {
		for i := range delivery.Messages {
			l.bookIfChanged(delivery.Messages[i].Space)
		}
	}
	l.bookIfChanged(command.OwnSpace(c.Space))
}

// followQuotas takes them from the catalog.
func (l *leader) followQuotas() {
	all, view := &l.quotas, l.term.Links.View()
	if view == all.view {
		return
	}
	before := all.bySpace
	all.view, all.bySpace, all.isDue = view, map[uint64]*quota{}, true
	for _, space := range view.SpacesWithQuotas() {
		q := before[space.ID]
		if q == nil {
			q = &quota{space: space.ID, name: space.Name, elsewhere: command.Total{IsPartial: true}, standIns: map[uint64]*standIn{}}
			q.isUnsized, q.followedAt = view.Shards > 1, l.now()
			l.inheritPosted(q)
		}
		q.limit, all.bySpace[space.ID] = space.MaxBytes, q
		delete(before, space.ID)
	}
	for _, space := range slices.Sorted(maps.Keys(before)) {
		for _, w := range before[space].waiting {
			if !w.call.EndsIfWithdrawn() {
				l.serveWithRoom(w.call)
			}
		}
	}
}

func (l *leader) tickQuotas() {
	all := &l.quotas
	if len(all.bySpace) > 0 {
		all.isDue = all.isDue || l.now()-all.bookedAt >= bookEvery*all.view.TimeoutScale()
		for _, space := range all.view.SpacesWithQuotas() {
			l.askReceivers(all.bySpace[space.ID])
			l.tickStandIns(all.bySpace[space.ID])
			l.tickWaiting(all.bySpace[space.ID])
			if q := all.bySpace[space.ID]; l.isTooOldForClaims(q.followedAt) {
				l.resumeClaims(q)
			}
		}
	}
	l.bookIfDue()
}

// tickWaiting tells the gateways of the writes that have waited long, so that those hold up no other space's calls.
func (l *leader) tickWaiting(q *quota) {
	all, kept, covered := &l.quotas, q.waiting[:0], q.covered
	for i, w := range q.waiting {
		switch {
		case w.call.EndsIfWithdrawn():
			if i < covered {
				q.covered--
			}
			continue
		case l.now()-w.since < kernel.StalledAfter*all.view.TimeoutScale():
			all.isDue = true
		case !w.isStalled:
			w.isStalled = true
			w.call.Ticket.AnswerStalled(l.awaitedShard())
		}
		kept = append(kept, w)
	}
	clear(q.waiting[len(kept):])
	q.waiting = kept
}
