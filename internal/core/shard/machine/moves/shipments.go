package moves

import (
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A batch that moves to another space is a shipment. Its tuples leave only once each shard that they go to has
// stored an announcement, and that shard says no "none" for their pattern until it is told that the shipment has
// ended. All three messages go through the outbox, which orders them, and a Delivered proves the first one's arrival.
// So the Take is logged twice: the first time it only announces, and stays undecided.
//
// A withdrawal also counts ahead of its turn, since the messages before it may have to wait for room. That is safe:
// no tuples belong to what it withdraws, and a later announcement of the same shipment cannot have been stored yet.

// announce is the first step of a shipment's Take. It returns the messages that must arrive before the picked tuples may leave.
func (st *State) announce(c *command.Take, pick *command.Pick) (awaited []command.Receipt) {
	for _, shard := range st.shardsOfPick(c, pick) {
		if shard == st.ShardID {
			st.noteLoads(c.Move.Space, st.HasLoads(c.Space))
			continue
		}
		at := slices.IndexFunc(st.announced, func(a AnnouncedRecord) bool { return a.Shipment == pick.Secret && a.To.Shard == shard })
		delivered, posted := st.outbox.Positions(shard)
		switch last := (command.Receipt{Shard: shard, Position: posted}); {
		case at >= 0:
			if to := st.announced[at].To; to.Position > delivered {
				awaited = append(awaited, to)
			}
		case posted > delivered && StageOf(&st.outbox.Posted(last).Message) == command.Withdrawn:
			// The shard may be down or full, and then moves that try again and again must not fill its outbox.
			awaited = append(awaited, last)
		default:
			coming := command.Announcement{Stage: command.Coming, Shipment: pick.Secret, Pattern: c.Pattern, FromLoad: st.HasLoads(c.Space)}
			to := st.outbox.Post(coming.Message(shard, c.Move.Space))
			st.announced, awaited = append(st.announced, AnnouncedRecord{pick.Secret, c.Move.Space, to}), append(awaited, to)
		}
	}
	return awaited
}

// shardsOfPick returns, in order, the shards that a move's picked tuples belong on.
func (st *State) shardsOfPick(c *command.Take, pick *command.Pick) []uint32 {
	shards, placement := map[uint32]bool{}, c.Move.Placement()
	for _, picked := range append([]command.BagSpans{{Signature: pick.Signature, Spans: pick.Spans}}, pick.More...) {
		signature := tuple.Signature(picked.Signature)
		if fields := tuple.Fields(signature.Pattern(), nil); placement.KeyField(fields) == 0 {
			shards[st.destination(&placement, signature)] = true
			continue
		}
		for _, span := range picked.Spans {
			st.Store.Visit(st.Bag(c.Space, c.Area.At(pick.Priority), signature), span.First, span.End, func(_ uint64, t []byte) {
				if len(shards) < int(placement.Shards) {
					st.Fields = tuple.Fields(t, st.Fields)
					shards[placement.Shard(st.Fields, signature)] = true
				}
			})
		}
	}
	return slices.Sorted(maps.Keys(shards))
}

// Ship runs the Take of a shipment. If the picked tuples have gone, the match that replaces them may belong on
// another shard. So that match is found first, and announced in their place.
func (st *State) Ship(c *command.Take, pick command.Pick) command.Outcome {
	bag := st.Bag(c.Space, c.Area.At(pick.Priority), pick.Signature)
	remains := func(span command.Span) bool {
		first, _, count, _ := st.Store.Span(bag, span.First, 1, math.MaxInt32)
		return count > 0 && first < span.End
	}
	if !slices.ContainsFunc(pick.Spans, remains) {
		if seq, ok := st.kernel.StandIn(bag, c.Pattern, &pick); ok {
			pick.Spans = []command.Span{{First: seq, End: seq + 1}}
		}
	}
	st.kernel.BoundLuggage(c, &pick)
	if awaited := st.announce(c, &pick); len(awaited) > 0 {
		return command.Outcome{Receipts: awaited}
	}
	shipment := pick.Secret
	pick.Secret, pick.From = 0, math.MaxUint64
	outcome := st.kernel.Take(c, &pick)
	if outcome.Count > 0 {
		outcome.Receipts = st.endShipment(shipment, outcome.Receipts)
	}
	return outcome
}

// endShipment tells each shard that expects the shipment of its end. It returns the messages to those that were sent tuples.
func (st *State) endShipment(shipment uint64, sent []command.Receipt) (complete []command.Receipt) {
	st.announced = slices.DeleteFunc(st.announced, func(a AnnouncedRecord) bool {
		switch {
		case a.Shipment != shipment:
			return false
		case slices.ContainsFunc(sent, func(r command.Receipt) bool { return r.Shard == a.To.Shard }):
			complete = append(complete, st.postEnd(command.Complete, a))
		default:
			st.postEnd(command.Withdrawn, a)
		}
		return true
	})
	return complete
}

func (st *State) postEnd(stage command.Stage, a AnnouncedRecord) command.Receipt {
	return st.outbox.PostUnawaited(base.Posted{Message: (&command.Announcement{Stage: stage, Shipment: a.Shipment}).Message(a.To.Shard, a.Space)})
}

// Abandon withdraws a shipment whose tuples will not leave.
func (st *State) Abandon(c *command.Abandon) {
	if c.Expecter == nil {
		st.endShipment(c.Shipment, nil)
		return
	}
	// This shard has forgotten a shipment only if an operator has given up some of its writes.
	if delivered, posted := st.outbox.Positions(*c.Expecter); delivered == posted && !slices.Contains(st.Shipments(), c.Shipment) {
		st.postEnd(command.Withdrawn, AnnouncedRecord{c.Shipment, c.Space, command.Receipt{Shard: *c.Expecter}})
	}
}

// Shipments returns, in order, those that are announced and have not ended.
func (st *State) Shipments() (shipments []uint64) {
	for _, a := range st.announced {
		shipments = append(shipments, a.Shipment)
	}
	slices.Sort(shipments)
	return slices.Compact(shipments)
}

// StageOf returns what an announcement says of its shipment.
func StageOf(message *command.Message) command.Stage {
	a, err := message.Announcement()
	base.MustDecode(err)
	return a.Stage
}

// EndsShipment reports whether a message completes or withdraws one.
func EndsShipment(message *command.Message) bool {
	return message.IsAnnouncement() && StageOf(message) != command.Coming
}

// Overtakes reports whether a message with this number counts although earlier ones are missing.
func Overtakes(message *command.Message, number, received uint64) bool {
	return number > received+1 && StageOf(message) == command.Withdrawn
}

// NextEnd returns a delivery of the first message for a shard, from this number on, that ends a shipment, or nil.
func (st *State) NextEnd(shard uint32, from uint64) *command.Deliver {
	delivered, posted := st.outbox.Positions(shard)
	for after := max(delivered, st.outbox.PositionOf(shard, from-1)); after < posted; after++ {
		if EndsShipment(&st.outbox.Posted(command.Receipt{Shard: shard, Position: after + 1}).Message) {
			return st.outbox.Delivery(shard, after, 0)
		}
	}
	return nil
}

// OnlyEndsShipments reports whether a delivery would end an expected shipment, and store nothing.
func (st *State) OnlyEndsShipments(c *command.Deliver) (endsOne bool) {
	received := st.outbox.Received(c.From)
	for i := range c.Messages {
		message, number := &c.Messages[i], c.First+uint64(i)
		if !EndsShipment(message) {
			return false
		}
		a, err := message.Announcement()
		base.MustDecode(err)
		if number == received+1 {
			received++
		} else if !Overtakes(message, number, received) {
			continue
		}
		endsOne = endsOne || slices.ContainsFunc(st.expected, func(e Expected) bool { return e.From == c.From && e.Shipment == a.Shipment })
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

// HearAnnouncement takes in another shard's announcement.
func (st *State) HearAnnouncement(from uint32, message *command.Message) {
	a, err := message.Announcement()
	base.MustDecode(err)
	if a.Stage == command.Coming {
		st.expect(ExpectedRecord{from, a.Shipment, message.Space, a.Pattern})
		st.noteLoads(message.Space, a.FromLoad)
	} else {
		st.expected = slices.DeleteFunc(st.expected, func(e Expected) bool { return e.From == from && e.Shipment == a.Shipment })
	}
}

func (st *State) expect(r ExpectedRecord) {
	st.heard++
	st.expected = append(st.expected, Expected{r.From, r.Shipment, r.Space, st.heard, tuple.MustParsePattern(r.Pattern)})
}

func (st *State) expectedRecords() (records []ExpectedRecord) {
	for _, e := range st.expected {
		records = append(records, ExpectedRecord{e.From, e.Shipment, e.Space, e.pattern.Encoded})
	}
	return records
}

// ExpectedShipments returns those that may be on their way here, oldest first. The slice is valid until the next command.
func (st *State) ExpectedShipments() []Expected { return st.expected }

// MayBring reports whether the shipment may hold a match.
func (e *Expected) MayBring(space uint64, pattern *tuple.Pattern) bool {
	return e.Space == space && e.pattern.MayOverlap(pattern)
}

// HasLoads reports whether numbered jobs of a load may have come to this shard of a space, from their loader or by a move.
func (st *State) HasLoads(space uint64) bool {
	_, wereMovedIn := st.Store.Get(space, loadsKey)
	return wereMovedIn || st.kernel.HasNumberedBatches(space)
}

func (st *State) noteLoads(space uint64, fromLoad bool) {
	if fromLoad {
		st.Store.Put(space, loadsKey, nil)
	}
}

// ExpectsAny reports whether any shipment may be on its way here.
func (st *State) ExpectsAny() bool { return len(st.expected) > 0 }

// MayBringMatch reports whether one of those may hold a match.
func (st *State) MayBringMatch(space uint64, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc(st.expected, func(e Expected) bool { return e.MayBring(space, pattern) })
}
