package machine

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A batch that moves to another space is a shipment. Its tuples leave only once each shard that they go to has
// stored an announcement, and that shard says no "none" for their pattern until it is told that the shipment has
// ended. All three messages go through the outbox, which orders them, and a Delivered proves the first one's arrival.
// So the Take is logged twice: the first time it only announces, and stays undecided.
//
// A withdrawal also counts ahead of its turn, since the messages before it may have to wait for room. That is safe:
// no tuples belong to what it withdraws, and a later announcement of the same shipment cannot have been stored yet.

// announce is the first step of a shipment's Take. It returns the messages that must arrive before the picked tuples may leave.
func (m *Machine) announce(c *command.Take, pick *command.Pick) (awaited []command.Receipt) {
	for _, shard := range m.shardsOfPick(c, pick) {
		if shard == m.shard {
			m.noteLoads(c.Move.Space, m.HasLoads(c.Space))
			continue
		}
		at := slices.IndexFunc(m.ledger.announced, func(a announcedRecord) bool { return a.Shipment == pick.Secret && a.To.Shard == shard })
		delivered, posted := m.Outbox(shard)
		switch last := (command.Receipt{Shard: shard, Position: posted}); {
		case at >= 0:
			if to := m.ledger.announced[at].To; to.Position > delivered {
				awaited = append(awaited, to)
			}
		case posted > delivered && stageOf(&m.posted(last).Message) == command.Withdrawn:
			// The shard may be down or full, and then moves that try again and again must not fill its outbox.
			awaited = append(awaited, last)
		default:
			coming := command.Announcement{Stage: command.Coming, Shipment: pick.Secret, Pattern: c.Pattern, FromLoad: m.HasLoads(c.Space)}
			to := m.post(coming.Message(shard, c.Move.Space))
			m.ledger.announced, awaited = append(m.ledger.announced, announcedRecord{pick.Secret, c.Move.Space, to}), append(awaited, to)
		}
	}
	return awaited
}

// shardsOfPick returns, in order, the shards that a move's picked tuples belong on.
func (m *Machine) shardsOfPick(c *command.Take, pick *command.Pick) []uint32 {
	shards, placement := map[uint32]bool{}, c.Move.Placement()
	for _, picked := range append([]command.BagSpans{{Signature: pick.Signature, Spans: pick.Spans}}, pick.More...) {
		signature := tuple.Signature(picked.Signature)
		if fields := tuple.Fields(signature.Pattern(), nil); placement.KeyField(fields) == 0 {
			shards[m.destination(&placement, signature)] = true
			continue
		}
		for _, span := range picked.Spans {
			m.store.Visit(m.bag(c.Space, c.Area.At(pick.Priority), signature), span.First, span.End, func(_ uint64, t []byte) {
				if len(shards) < int(placement.Shards) {
					m.fields = tuple.Fields(t, m.fields)
					shards[placement.Shard(m.fields, signature)] = true
				}
			})
		}
	}
	return slices.Sorted(maps.Keys(shards))
}

// ship is take for a shipment. A stand-in could belong on another shard than the picked tuples, so it is found first, and announced as they would be.
func (m *Machine) ship(c *command.Take, pick command.Pick) command.Outcome {
	bag := m.bag(c.Space, c.Area.At(pick.Priority), pick.Signature)
	remains := func(span command.Span) bool {
		first, _, count, _ := m.store.Span(bag, span.First, 1, math.MaxInt32)
		return count > 0 && first < span.End
	}
	if !slices.ContainsFunc(pick.Spans, remains) {
		if seq, ok := m.standIn(bag, c.Pattern, &pick); ok {
			pick.Spans = []command.Span{{First: seq, End: seq + 1}}
		}
	}
	m.boundLuggage(c, &pick)
	if awaited := m.announce(c, &pick); len(awaited) > 0 {
		return command.Outcome{Receipts: awaited}
	}
	shipment := pick.Secret
	pick.Secret, pick.From = 0, math.MaxUint64
	outcome := m.take(c, &pick)
	if outcome.Count > 0 {
		outcome.Receipts = m.endShipment(shipment, outcome.Receipts)
	}
	return outcome
}

// endShipment tells each shard that expects the shipment of its end. It returns the messages to those that were sent tuples.
func (m *Machine) endShipment(shipment uint64, sent []command.Receipt) (complete []command.Receipt) {
	m.ledger.announced = slices.DeleteFunc(m.ledger.announced, func(a announcedRecord) bool {
		switch {
		case a.Shipment != shipment:
			return false
		case slices.ContainsFunc(sent, func(r command.Receipt) bool { return r.Shard == a.To.Shard }):
			complete = append(complete, m.postEnd(command.Complete, a))
		default:
			m.postEnd(command.Withdrawn, a)
		}
		return true
	})
	return complete
}

func (m *Machine) postEnd(stage command.Stage, a announcedRecord) command.Receipt {
	if m.OnPost != nil {
		defer m.OnPost(a.To.Shard)
	}
	return m.post((&command.Announcement{Stage: stage, Shipment: a.Shipment}).Message(a.To.Shard, a.Space))
}

func (m *Machine) abandon(c *command.Abandon) {
	if c.Expecter == nil {
		m.endShipment(c.Shipment, nil)
		return
	}
	// This shard has forgotten a shipment only if an operator has given up some of its writes.
	if delivered, posted := m.Outbox(*c.Expecter); delivered == posted && !slices.Contains(m.Shipments(), c.Shipment) {
		m.postEnd(command.Withdrawn, announcedRecord{c.Shipment, c.Space, command.Receipt{Shard: *c.Expecter}})
	}
}

// Shipments returns, in order, those that are announced and have not ended.
func (m *Machine) Shipments() (shipments []uint64) {
	for _, a := range m.ledger.announced {
		shipments = append(shipments, a.Shipment)
	}
	slices.Sort(shipments)
	return slices.Compact(shipments)
}

func stageOf(message *command.Message) command.Stage {
	a, err := message.Announcement()
	mustDecode(err)
	return a.Stage
}

func endsShipment(message *command.Message) bool {
	return message.IsAnnouncement() && stageOf(message) != command.Coming
}

// overtakes reports whether a message with this number counts although earlier ones are missing.
func overtakes(message *command.Message, number, received uint64) bool {
	return number > received+1 && stageOf(message) == command.Withdrawn
}

// NextEnd returns a delivery of the first message for a shard, from this number on, that ends a shipment, or nil.
func (m *Machine) NextEnd(shard uint32, from uint64) *command.Deliver {
	delivered, posted := m.Outbox(shard)
	for after := max(delivered, m.PositionOf(shard, from-1)); after < posted; after++ {
		if endsShipment(&m.posted(command.Receipt{Shard: shard, Position: after + 1}).Message) {
			return m.Delivery(shard, after, 0)
		}
	}
	return nil
}

// OnlyEndsShipments reports whether a delivery would end an expected shipment, and store nothing.
func (m *Machine) OnlyEndsShipments(c *command.Deliver) (endsOne bool) {
	received := m.ledger.received[c.From]
	for i := range c.Messages {
		message, number := &c.Messages[i], c.First+uint64(i)
		if !endsShipment(message) {
			return false
		}
		a, err := message.Announcement()
		mustDecode(err)
		if number == received+1 {
			received++
		} else if !overtakes(message, number, received) {
			continue
		}
		endsOne = endsOne || slices.ContainsFunc(m.ledger.expected, func(e Expected) bool { return e.From == c.From && e.Shipment == a.Shipment })
	}
	return endsOne
}

// Expected is a shipment that has been announced to this shard.
type Expected struct {
	From            uint32
	Shipment, Space uint64
	// Serial orders the announcements that this replica has heard since it started, from 1.
	Serial  uint64
	pattern *tuple.Pattern
}

// hear takes in another shard's announcement.
func (m *Machine) hear(from uint32, message *command.Message) {
	a, err := message.Announcement()
	mustDecode(err)
	if a.Stage == command.Coming {
		m.expect(expectedRecord{from, a.Shipment, message.Space, a.Pattern})
		m.noteLoads(message.Space, a.FromLoad)
	} else {
		m.ledger.expected = slices.DeleteFunc(m.ledger.expected, func(e Expected) bool { return e.From == from && e.Shipment == a.Shipment })
	}
}

func (m *Machine) expect(r expectedRecord) {
	m.ledger.heard++
	m.ledger.expected = append(m.ledger.expected, Expected{r.From, r.Shipment, r.Space, m.ledger.heard, tuple.MustParsePattern(r.Pattern)})
}

func (m *Machine) expectedRecords() (records []expectedRecord) {
	for _, e := range m.ledger.expected {
		records = append(records, expectedRecord{e.From, e.Shipment, e.Space, e.pattern.Encoded})
	}
	return records
}

// ExpectedShipments returns those that may be on their way here, oldest first. The slice is valid until the next command.
func (m *Machine) ExpectedShipments() []Expected { return m.ledger.expected }

// MayBring reports whether the shipment may hold a match.
func (e *Expected) MayBring(space uint64, pattern *tuple.Pattern) bool {
	return e.Space == space && e.pattern.MayOverlap(pattern)
}

// HasLoads reports whether numbered jobs of a load may have come to this shard of a space, from their loader or by a move.
func (m *Machine) HasLoads(space uint64) bool {
	_, wereMovedIn := m.store.Get(space, loadsKey)
	return wereMovedIn || m.store.HasRecord(space, namePrefix+wire.NumberedBatchesFrom, namePrefix+wire.NumberedBatchesEnd)
}

func (m *Machine) noteLoads(space uint64, fromLoad bool) {
	if fromLoad {
		m.store.Put(space, loadsKey, nil)
	}
}
