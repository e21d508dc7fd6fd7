package machine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every update goes to its bag's home. If the bag is wide and the home has no match, the update becomes pending there, and the
// home's leader finds out where it belongs (leader/rounds.go). It is then run at the home or sent to a part (resolve.go).
// Bags that differ only by int against float share a queue, since an update with Numbers may have its match in any of them.
//
// A request that is pending has no outcome yet. A finish's update has come in a message, which is running (running.go) while it
// is pending. So its finish is not answered, and its job still counts as work. See journal/wide-updates.md.

// pending is the updates that have yet to take effect, or whose outcome has yet to come back from a part.
type pending struct {
	// queues are by family. They are in rising order of Number, and none is empty.
	queues map[store.BagKey][]*Pending
	// last is the highest number that an update or a Try has had.
	last uint64
	// requests finds the updates of clients, and messages counts those of each shard's finishes, in the order of their messages.
	requests map[requestKey]*Pending
	messages map[uint32][]messageCount
	// conversions count among the updates of their messages.
	conversions []Conversion
	// bytes is the weight of all the queues.
	bytes int
	// origin is the message whose effects are being stored, or zero.
	origin messageID
	// beforeFinish is what last was when the updates of the finish that is being stored began.
	beforeFinish uint64
}

type messageCount struct {
	number  uint64
	updates int
}

// requestKey is the same for all copies of a request.
type requestKey struct {
	space, seq uint64
	slot       slotID
	name       string
}

func keyOfRequest(r *command.Request) requestKey {
	if r.Name != "" {
		return requestKey{space: r.Space, name: r.Name}
	}
	return requestKey{space: r.Space, seq: r.Seq, slot: slotOf(r)}
}

// IsSent reports whether the update is with a part, which may have run it.
func (p *Pending) IsSent() bool { return p.Try != 0 }

// PendingBags returns, in order, the families that have pending updates.
func (m *Machine) PendingBags() []store.BagKey {
	if len(m.pending.queues) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m.pending.queues))
}

// Pending returns a family's pending updates, oldest first. They are valid until the next command.
func (m *Machine) Pending(bag store.BagKey) []*Pending { return m.pending.queues[bag] }

// IsPending reports whether a copy of the request is.
func (m *Machine) IsPending(r *command.Request) bool { return m.pendingCopy(r) != nil }

// IsSent reports whether a copy of the request is with a part.
func (m *Machine) IsSent(r *command.Request) bool {
	p := m.pendingCopy(r)
	return p != nil && p.IsSent()
}

func (m *Machine) pendingCopy(r *command.Request) *Pending {
	if len(m.pending.requests) == 0 {
		return nil
	}
	return m.pending.requests[keyOfRequest(r)]
}

// runBesidePending is run for a command of a request that is pending. A cancel or a refusal ends an update that has not been sent.
// That of any copy does, since the one that is pending may have no caller left. The leader serves the live ones again.
func (m *Machine) runBesidePending(p *Pending, logged *command.Logged, slot *slotRecord) command.Outcome {
	r := command.RequestOf(logged.Command)
	switch {
	case r.Digest != p.Request.Digest:
		return mismatch()
	case p.IsSent() || logged.Command.Kind() == command.KindUpdate:
		return command.Outcome{}
	}
	outcome := m.runAndRecord(logged, r, slot)
	if m.isDecided(p) || outcome.Status != command.Undecided && m.Version() >= wire.Version5 {
		m.endPending(m.queueOf(p.Request.Space, &p.Update), func(other *Pending) bool { return other == p })
	}
	return outcome
}

// isDecided reports whether a request has ended in another way, as when its client has gone on to its slot's next.
func (m *Machine) isDecided(p *Pending) bool {
	return p.Request != nil && m.Decided(p.Request).Status != command.Undecided
}

// PendingWeight is about the memory that an update takes while it is pending.
func PendingWeight(u *wire.Update) int {
	const recordBytes = 256
	return recordBytes + u.Size()
}

// PendingBytes is the weight of all pending updates.
func (m *Machine) PendingBytes() int { return m.pending.bytes }

// HasQueue reports whether an update's family has pending ones.
func (m *Machine) HasQueue(space uint64, u *wire.Update) bool {
	return len(m.pending.queues[m.queueOf(space, u)]) > 0
}

// HasUpdates reports whether a message has any.
func (m *Machine) HasUpdates(message *command.Message) bool {
	return !message.IsPacked() && len(m.open(message).Updates) > 0
}

// MayPostpone reports whether a client's update becomes pending if it has no match here.
func (m *Machine) MayPostpone(space uint64, u *wire.Update) bool {
	return m.IsWide(space, wire.Waiting, u.Pattern) || len(u.Initial) > 0 && m.expectsMatch(space, u)
}

// runUpdate is update for a client's request.
func (m *Machine) runUpdate(logged *command.Logged) command.Outcome {
	c, room := logged.Command.(*command.Update), growthRoom{decision: &logged.Decision}
	u, mayPostpone := &c.Update, m.MayPostpone(c.Space, &c.Update)
	if mayPostpone {
		u = withoutInitial(u)
	}
	if !m.takesRoom(c.Space, u, &room) {
		return command.Outcome{}
	}
	outcome := m.update(c.Space, u, logged.Pick, refuseOverflow)
	if mayPostpone && outcome.Status == command.Undecided {
		m.postpone(c.Space, Pending{Update: c.Update, Request: new(c.Request)})
	}
	return outcome
}

// expectsMatch reports whether a shipment may be bringing an update's match. The update then needs a round, as in a wide bag.
func (m *Machine) expectsMatch(space uint64, u *wire.Update) bool {
	if len(m.ledger.expected) == 0 || m.Version() < wire.Version5 {
		return false
	}
	pattern := m.target(space, u.Pattern).pattern
	if u.Numbers != 0 {
		pattern = &tuple.Pattern{Fields: rule.Footprint(u)}
	}
	return slices.ContainsFunc(m.ledger.expected, func(e Expected) bool { return e.MayBring(space, pattern) })
}

// familyKey returns the key of the pending updates of a bag's family.
func familyKey(bag store.BagKey) store.BagKey {
	return store.NewBagKey(bag.Space(), wire.Waiting, bag.Signature().AppendFamily(nil))
}

func (m *Machine) queueOf(space uint64, u *wire.Update) store.BagKey {
	t := m.target(space, u.Pattern)
	if t.family == "" {
		t.family = familyKey(t.bag)
	}
	return t.family
}

// followsPending reports whether a finish's update must wait, so that those of one message keep their order.
func (m *Machine) followsPending(space uint64, u *wire.Update) bool {
	if len(m.pending.queues) == 0 || m.pending.origin == (messageID{}) {
		return false
	}
	queue := m.pending.queues[m.queueOf(space, u)]
	return len(queue) > 0 && queue[len(queue)-1].Message == m.pending.origin
}

func (m *Machine) postponeEffect(space uint64, u *wire.Update) {
	m.postpone(space, Pending{Update: *u, Message: m.pending.origin})
}

func withoutInitial(u *wire.Update) *wire.Update {
	bare := *u
	bare.Initial = nil
	return &bare
}

// UpdatesWideBag reports whether a Settle's effects on this shard include an update that may become pending.
func (m *Machine) UpdatesWideBag(c *command.Settle) bool {
	isWide := func(u wire.Update) bool {
		return m.IsWide(c.Space(), wire.Waiting, u.Pattern) || u.Numbers != 0 && len(m.spansOf(c.Space(), &u)) > 0 || m.expectsMatch(c.Space(), &u)
	}
	return len(c.Local) > 0 && (m.Epoch(c.Space()) != 0 || len(m.ledger.expected) > 0) && slices.ContainsFunc(c.Local, func(message command.Message) bool {
		return !message.IsPacked() && slices.ContainsFunc(m.open(&message).Updates, isWide)
	})
}

// postToSelf posts an empty message, which stands for the effects on this shard until their updates have run.
func (m *Machine) postToSelf(space uint64) command.Receipt {
	receipt := m.post(command.Seal(space, &command.Parcel{Shard: m.shard}))
	number, _ := m.NextNumber(m.shard, receipt.Position-1)
	m.pending.origin = messageID{m.shard, number}
	return receipt
}

// postpone leaves Follows set only if the update before this one in its queue is of the same finish. endPending keeps that so.
func (m *Machine) postpone(space uint64, p Pending) {
	bag := m.queueOf(space, &p.Update)
	queue := m.pending.queues[bag]
	p.Update.Follows = p.Update.Follows && p.Request == nil && len(queue) > 0 && queue[len(queue)-1].Number > m.pending.beforeFinish
	p.Number = m.nextPendingNumber()
	m.addPending(bag, p)
}

// nextPendingNumber does not repeat one that a loss has taken back. See losses.go.
func (m *Machine) nextPendingNumber() uint64 {
	m.pending.last = max(m.pending.last, m.LastLoss()) + 1
	return m.pending.last
}

func (m *Machine) addPending(bag store.BagKey, p Pending) {
	u := &p.Update
	u.Pattern, u.Operand, u.Expected, u.Initial = bytes.Clone(u.Pattern), bytes.Clone(u.Operand), bytes.Clone(u.Expected), bytes.Clone(u.Initial)
	p.Sought, m.pending.bytes = command.SoughtBy(u), m.pending.bytes+PendingWeight(u)
	m.pending.queues[bag] = append(m.pending.queues[bag], &p)
	if p.Request != nil {
		m.pending.requests[keyOfRequest(p.Request)] = &p
		return
	}
	m.count(p.Message)
}

func (m *Machine) count(message messageID) {
	counts := m.pending.messages[message.From]
	i, found := findMessage(counts, message.Number)
	if !found {
		counts = slices.Insert(counts, i, messageCount{number: message.Number})
	}
	counts[i].updates++
	m.pending.messages[message.From] = counts
}

func findMessage(counts []messageCount, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(counts, number, func(c messageCount, number uint64) int { return cmp.Compare(c.number, number) })
}

// endPending shows ends a family's updates in order, and removes those for which it reports true.
func (m *Machine) endPending(bag store.BagKey, ends func(*Pending) bool) {
	queue := m.pending.queues[bag]
	left, isFinishLeft := queue[:0], false
	for _, p := range queue {
		isFinishLeft = isFinishLeft && p.Update.Follows
		switch p.Update.Follows = isFinishLeft; {
		case !ends(p):
			left, isFinishLeft = append(left, p), true
			continue
		case p.Request != nil:
			delete(m.pending.requests, keyOfRequest(p.Request))
		default:
			m.uncount(p.Message)
		}
		m.pending.bytes -= PendingWeight(&p.Update)
	}
	clear(queue[len(left):])
	if m.pending.queues[bag] = left; len(left) == 0 {
		delete(m.pending.queues, bag)
	}
}

func (m *Machine) uncount(message messageID) {
	counts := m.pending.messages[message.From]
	i, _ := findMessage(counts, message.Number)
	counts[i].updates--
	for len(counts) > 0 && counts[0].updates == 0 {
		counts = counts[1:]
	}
	m.pending.messages[message.From] = counts
}

func (m *Machine) dropPending(space uint64) {
	m.endConversions(func(c Conversion) bool { return c.Space == space })
	for _, bag := range m.PendingBags() {
		if bag.Space() == space {
			m.endPending(bag, func(*Pending) bool { return true })
		}
	}
}

func (m *Machine) savePending(record *ledgerRecord) {
	record.LastPending, record.Running, record.Conversions = m.pending.last, m.runningRecords(), slices.Clone(m.pending.conversions)
	for _, bag := range m.PendingBags() {
		saved := pendingRecord{Bag: string(bag)}
		for _, p := range m.pending.queues[bag] {
			saved.Updates = append(saved.Updates, *p)
		}
		record.Pending = append(record.Pending, saved)
	}
}

func (m *Machine) loadPending(record *ledgerRecord) {
	m.pending = pending{
		last: record.LastPending, queues: map[store.BagKey][]*Pending{}, requests: map[requestKey]*Pending{}, messages: map[uint32][]messageCount{},
	}
	m.loadRunning(record.Running)
	for _, c := range record.Conversions {
		c.Update.Pattern = bytes.Clone(c.Update.Pattern)
		m.pending.conversions = append(m.pending.conversions, c)
		m.count(c.Message)
	}
	for _, saved := range record.Pending {
		for _, p := range saved.Updates {
			m.addPending(store.BagKey(saved.Bag), p)
		}
	}
}
