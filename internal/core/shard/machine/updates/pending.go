package updates

import (
	"bytes"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every update goes to its bag's home. If the bag is wide and the home has no match, the update becomes pending there, and the
// home's leader finds out where it belongs (leader/rounds/rounds.go). It is then run at the home or sent to a part (resolve.go).
// Bags that differ only by int against float share a queue, since an update with Numbers may have its match in any of them.
//
// A request that is pending has no outcome yet. A finish's update has come in a message, which is running (outbox/running.go) while it
// is pending. So its finish is not answered, and its job still counts as work. See journal/wide/wide-updates.md.

// State is the updates that have yet to take effect, or whose outcome has yet to come back from a part.
type State struct {
	wiring

	// queues are by family. They are in rising order of Number, and none is empty.
	queues map[store.BagKey][]*Pending
	// last is the highest number that an update or a Try has had.
	last uint64
	// requests finds the updates of clients.
	requests map[requestKey]*Pending
	// conversions count among the updates of their messages.
	conversions []Conversion
	// bytes is the weight of all the queues.
	bytes int
	// origin is the message whose effects are being stored, or zero.
	origin base.MessageID
	// beforeFinish is what last was when the updates of the finish that is being stored began.
	beforeFinish uint64

	// updated has the bits of WasUpdated.
	updated     base.Buckets
	searchHints searchHints
	unbeaten    unbeaten
}

// requestKey is the same for all copies of a request.
type requestKey struct {
	space, seq uint64
	client     uint64
	slot       uint32
	name       string
}

func keyOfRequest(r *command.Request) requestKey {
	if r.Name != "" {
		return requestKey{space: r.Space, name: r.Name}
	}
	return requestKey{space: r.Space, seq: r.Seq, client: r.Client, slot: r.Slot}
}

// IsSent reports whether the update is with a part, which may have run it.
func (p *Pending) IsSent() bool { return p.Try != 0 }

// PendingBags returns, in order, the families that have pending updates.
func (st *State) PendingBags() []store.BagKey {
	if len(st.queues) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(st.queues))
}

// Pending returns a family's pending updates, oldest first. They are valid until the next command.
func (st *State) Pending(bag store.BagKey) []*Pending { return st.queues[bag] }

// IsPending reports whether a copy of the request is.
func (st *State) IsPending(r *command.Request) bool { return st.pendingCopy(r) != nil }

// IsSent reports whether a copy of the request is with a part.
func (st *State) IsSent(r *command.Request) bool {
	p := st.pendingCopy(r)
	return p != nil && p.IsSent()
}

func (st *State) pendingCopy(r *command.Request) *Pending {
	if len(st.requests) == 0 {
		return nil
	}
	return st.requests[keyOfRequest(r)]
}

// RunBesidePending handles a further command of a request whose update is pending. It calls run for a cancel or a refusal,
// which ends the update unless a part has it already. Any copy of the request may do so, since the pending one may have
// lost its caller. The leader then serves the remaining copies again.
func (st *State) RunBesidePending(logged *command.Logged, run func() command.Outcome) command.Outcome {
	r := command.RequestOf(logged.Command)
	p := st.pendingCopy(r)
	switch {
	case r.Digest != p.Request.Digest:
		return base.Mismatch()
	case p.IsSent() || logged.Command.Kind() == command.KindUpdate:
		return command.Outcome{}
	}
	outcome := run()
	if st.isDecided(p) || outcome.Status != command.Undecided && st.Version() >= wire.Version5 {
		st.endPending(st.queueOf(p.Request.Space, &p.Update), func(other *Pending) bool { return other == p })
	}
	return outcome
}

// isDecided reports whether a request has ended in another way, as when its client has gone on to its slot's next.
func (st *State) isDecided(p *Pending) bool {
	return p.Request != nil && st.kernel.Decided(p.Request).Status != command.Undecided
}

// PendingWeight is about the memory that an update takes while it is pending.
func PendingWeight(u *wire.Update) int {
	const recordBytes = 256
	return recordBytes + u.Size()
}

// PendingBytes is the weight of all pending updates.
func (st *State) PendingBytes() int { return st.bytes }

// HasQueue reports whether an update's family has pending ones.
func (st *State) HasQueue(space uint64, u *wire.Update) bool {
	return len(st.queues[st.queueOf(space, u)]) > 0
}

// HasUpdates reports whether a message has any.
func (st *State) HasUpdates(message *command.Message) bool {
	return !message.IsPacked() && len(st.OpenMessage(message).Updates) > 0
}

// MayPostpone reports whether a client's update becomes pending if it has no match here.
func (st *State) MayPostpone(space uint64, u *wire.Update) bool {
	return st.spans.IsWide(space, wire.Waiting, u.Pattern) || len(u.Initial) > 0 && st.expectsMatch(space, u)
}

// Run is update for a client's request.
func (st *State) Run(logged *command.Logged) command.Outcome {
	c, room := logged.Command.(*command.Update), growthRoom{decision: &logged.Decision}
	u, mayPostpone := &c.Update, st.MayPostpone(c.Space, &c.Update)
	if mayPostpone {
		u = withoutInitial(u)
	}
	if !st.takesRoom(c.Space, u, &room) {
		return command.Outcome{}
	}
	outcome := st.update(c.Space, u, logged.Pick, refuseOverflow)
	if mayPostpone && outcome.Status == command.Undecided {
		st.postpone(c.Space, Pending{Update: c.Update, Request: new(c.Request)})
	}
	return outcome
}

// expectsMatch reports whether a shipment may be bringing an update's match. The update then needs a round, as in a wide bag.
func (st *State) expectsMatch(space uint64, u *wire.Update) bool {
	if !st.moves.ExpectsAny() || st.Version() < wire.Version5 {
		return false
	}
	pattern := st.Target(space, u.Pattern).Pattern
	if u.Numbers != 0 {
		pattern = &tuple.Pattern{Fields: rule.Footprint(u)}
	}
	return st.moves.MayBringMatch(space, pattern)
}

// familyKey returns the key of the pending updates of a bag's family.
func familyKey(bag store.BagKey) store.BagKey {
	return store.NewBagKey(bag.Space(), wire.Waiting, bag.Signature().AppendFamily(nil))
}

func (st *State) queueOf(space uint64, u *wire.Update) store.BagKey {
	t := st.Target(space, u.Pattern)
	if t.Family == "" {
		t.Family = familyKey(t.Bag)
	}
	return t.Family
}

// followsPending reports whether a finish's update must wait, so that those of one message keep their order.
func (st *State) followsPending(space uint64, u *wire.Update) bool {
	if len(st.queues) == 0 || st.origin == (base.MessageID{}) {
		return false
	}
	queue := st.queues[st.queueOf(space, u)]
	return len(queue) > 0 && queue[len(queue)-1].Message == st.origin
}

func (st *State) postponeEffect(space uint64, u *wire.Update) {
	st.postpone(space, Pending{Update: *u, Message: st.origin})
}

func withoutInitial(u *wire.Update) *wire.Update {
	bare := *u
	bare.Initial = nil
	return &bare
}

// UpdatesWideBag reports whether a Settle's effects on this shard include an update that may become pending.
func (st *State) UpdatesWideBag(c *command.Settle) bool {
	isWide := func(u wire.Update) bool {
		return st.spans.IsWide(c.Space(), wire.Waiting, u.Pattern) || u.Numbers != 0 && len(st.spansOf(c.Space(), &u)) > 0 || st.expectsMatch(c.Space(), &u)
	}
	return len(c.Local) > 0 && (st.spans.Epoch(c.Space()) != 0 || st.moves.ExpectsAny()) && slices.ContainsFunc(c.Local, func(message command.Message) bool {
		return !message.IsPacked() && slices.ContainsFunc(st.OpenMessage(&message).Updates, isWide)
	})
}

// SetOrigin names the message whose effects are stored next. It is zero for those that a finish stores on its own shard.
func (st *State) SetOrigin(message base.MessageID) { st.origin = message }

// PostToSelf posts an empty message, which stands for the effects on this shard until their updates have run.
func (st *State) PostToSelf(space uint64) command.Receipt {
	receipt := st.outbox.Post(command.Seal(space, &command.Parcel{Shard: st.ShardID}))
	number, _ := st.outbox.NextNumber(st.ShardID, receipt.Position-1)
	st.origin = base.MessageID{From: st.ShardID, Number: number}
	return receipt
}

// postpone leaves Follows set only if the update before this one in its queue is of the same finish. endPending keeps that so.
func (st *State) postpone(space uint64, p Pending) {
	bag := st.queueOf(space, &p.Update)
	queue := st.queues[bag]
	p.Update.Follows = p.Update.Follows && p.Request == nil && len(queue) > 0 && queue[len(queue)-1].Number > st.beforeFinish
	p.Number = st.nextPendingNumber()
	st.addPending(bag, p)
}

// nextPendingNumber does not repeat one that a loss has taken back. See outbox/losses.go.
func (st *State) nextPendingNumber() uint64 {
	st.last = max(st.last, st.outbox.LastLoss()) + 1
	return st.last
}

func (st *State) addPending(bag store.BagKey, p Pending) {
	u := &p.Update
	u.Pattern, u.Operand, u.Expected, u.Initial = bytes.Clone(u.Pattern), bytes.Clone(u.Operand), bytes.Clone(u.Expected), bytes.Clone(u.Initial)
	p.Sought, st.bytes = command.SoughtBy(u), st.bytes+PendingWeight(u)
	st.queues[bag] = append(st.queues[bag], &p)
	if p.Request != nil {
		st.requests[keyOfRequest(p.Request)] = &p
		return
	}
	st.outbox.Hold(p.Message)
}

// endPending shows ends a family's updates in order, and removes those for which it reports true.
func (st *State) endPending(bag store.BagKey, ends func(*Pending) bool) {
	queue := st.queues[bag]
	left, isFinishLeft := queue[:0], false
	for _, p := range queue {
		isFinishLeft = isFinishLeft && p.Update.Follows
		switch p.Update.Follows = isFinishLeft; {
		case !ends(p):
			left, isFinishLeft = append(left, p), true
			continue
		case p.Request != nil:
			delete(st.requests, keyOfRequest(p.Request))
		default:
			st.outbox.Release(p.Message)
		}
		st.bytes -= PendingWeight(&p.Update)
	}
	clear(queue[len(left):])
	if st.queues[bag] = left; len(left) == 0 {
		delete(st.queues, bag)
	}
}

// DropSpace ends all that is under way in a space.
func (st *State) DropSpace(space uint64) {
	st.updated.DropSpace(space)
	st.endConversions(func(c Conversion) bool { return c.Space == space })
	for _, bag := range st.PendingBags() {
		if bag.Space() == space {
			st.endPending(bag, func(*Pending) bool { return true })
		}
	}
}

// Save returns this package's share of the ledger record.
func (st *State) Save() (queues []PendingRecord, conversions []Conversion, last uint64) {
	st.updated.SaveApart(st.Store, updatedPrefix)
	for _, bag := range st.PendingBags() {
		saved := PendingRecord{Bag: string(bag)}
		for _, p := range st.queues[bag] {
			saved.Updates = append(saved.Updates, *p)
		}
		queues = append(queues, saved)
	}
	return queues, slices.Clone(st.conversions), st.last
}

// Load must follow the loading of the outboxes.
func (st *State) Load(queues []PendingRecord, conversions []Conversion, last uint64) {
	st.last, st.queues, st.requests = last, map[store.BagKey][]*Pending{}, map[requestKey]*Pending{}
	st.updated.Load(nil, st.Store, updatedPrefix)
	for _, c := range conversions {
		c.Update.Pattern = bytes.Clone(c.Update.Pattern)
		st.conversions = append(st.conversions, c)
		st.outbox.Hold(c.Message)
	}
	for _, saved := range queues {
		for _, p := range saved.Updates {
			st.addPending(store.BagKey(saved.Bag), p)
		}
	}
}
