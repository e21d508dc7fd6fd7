// Package machine is a shard's replicated state machine: commands in, outcomes
// out. It has no clock, socket or goroutine, and no outcome depends on an index,
// a reservation or map order, so all replicas stay equal.
package machine

import (
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/saves"
	"github.com/shardline/shardline/internal/core/shard/scanview"
	"github.com/shardline/shardline/internal/core/shard/secondcopy"
	"github.com/shardline/shardline/internal/core/shard/stages"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Machine is one replica of one shard.
type Machine struct {
	shard uint32
	store *store.Shard

	// recent is this replica's alone.
	recent recentInserts
	// OnInsert, if set, sees every tuple that appears, however it does. The batch is mixed, and
	// valid during the call only.
	OnInsert func(bag store.BagKey, first uint64, count int, batch []byte)
	// OnRemove, if set, sees every span just before its tuples leave, and whether they are replaced, or pushed out by better ones. It must not change the shard.
	OnRemove func(bag store.BagKey, span command.Span, areReplaced bool)
	// Arrivals counts the tuples that have appeared, or that a cap has kept out, since its owner reset it.
	Arrivals int
	// OnLose, if set, is told of new tuples that a cap has kept out.
	OnLose func(bag store.BagKey, count int)
	// OnFail, if set, sees every failed try. The reason is valid during the call only.
	OnFail func(bag store.BagKey, reason string)
	// OnTime, if set, is called when a Promote is applied.
	OnTime func()
	// OnPost, if set, is called when a report or the end of a shipment has been posted to a shard.
	OnPost func(shard uint32)
	// OnMarkedEnd, if set, sees the end of a claim that has a mark.
	OnMarkedEnd func(*Claim)
	// Opener may be replaced by one that a node's machines share, so that its memory stays in the processor's cache.
	Opener *command.Opener
	// Decoder may be shared too. It keeps alive the entries that it last decoded, which may be large.
	Decoder *command.Decoder
	// Views are those of the scans that are under way.
	Views *scanview.Set

	ledger    ledger
	slots     table[slotID, slotRecord]
	claims    claimTable
	outboxes  map[uint32]*outbox
	changes   changes
	marks     []mark // oldest first
	returned  returned
	notes     noteIndex
	hauls     hauls
	previews  previews
	takenBack takenBack
	outrun    takenBack
	copies    *secondcopy.Table
	pending   pending
	caps      caps
	jobBags   jobBags
	stages    *stages.Marks
	puts      puts
	pieces    pieces
	saves     *saves.Book
	lengths   map[store.BagKey]*jobLengths

	// answerBytes is the size of the tuples in slots.
	answerBytes int

	// stamp is the leader's clock when it proposed the entry being applied.
	stamp uint64
	// lastBag saves making the same key again, and prefetched keeps Prefetch's reads alive.
	lastBag     store.BagKey
	expected    expected
	prefetched  uint64
	unbeaten    unbeaten
	searchHints searchHints
	// replacedBy is a pattern while its matches that are removed are to be replaced. See replacements.go.
	replacedBy []byte
	relocating relocating
	// comebacks are those of the latest haul.
	comebacks  []comeback
	settling   settling
	departures departures
	groups     groups
	encoded    []byte
	targets    map[string]*target
	fields     []tuple.Field
}

// Open loads a shard's state from s.
func Open(shard uint32, s *store.Shard) *Machine {
	m := &Machine{
		shard:    shard,
		store:    s,
		Opener:   new(command.Opener),
		Decoder:  new(command.Decoder),
		slots:    newTable[slotID, slotRecord](slotID.hash),
		claims:   newClaimTable(),
		outboxes: map[uint32]*outbox{},
		lengths:  map[store.BagKey]*jobLengths{},
		targets:  map[string]*target{},
	}
	m.Views = scanview.Load(s, m.CopyMatch)
	m.saves = saves.Open(s, valuesOfSaves{m})
	m.load()
	return m
}

// Version is the cluster version that this shard's log has reached.
func (m *Machine) Version() uint32 { return m.ledger.version }

// BeginEntry starts a log entry. Encoded commands follow.
func BeginEntry(dst []byte, stamp uint64) []byte { return msgp.AppendUint64(dst, stamp) }

// Apply runs the commands of one log entry in order.
func (m *Machine) Apply(entry []byte) {
	var c command.Logged
	m.hauls.unanswered = true
	for rest := m.Enter(entry); len(rest) > 0 && !m.Failed(); {
		rest = m.decodeOver(&c, rest)
		m.Execute(&c)
	}
	m.hauls.unanswered = false
}

// Failed reports that the store has failed. The last command's outcome may then be false, and no other may run.
func (m *Machine) Failed() bool { return m.store.Failed() }

// decodeOver decodes a command that is valid until the next call. The machine keeps nothing of
// a command but the entry's bytes that it points to.
func (m *Machine) decodeOver(c *command.Logged, encoded []byte) (rest []byte) {
	rest, err := m.Decoder.Next(c, encoded)
	mustDecode(err)
	return rest
}

// Enter begins to apply an entry, and returns its commands. The leader, which has
// them decoded already, calls this and Execute in place of Apply.
func (m *Machine) Enter(entry []byte) (commands []byte) {
	m.stamp, commands = splitEntry(entry)
	m.ledger.clock = max(m.ledger.clock, m.stamp)
	m.countEntry()
	return commands
}

// Leave lets go of the entry that has been applied. Otherwise each of a node's replicas would keep its last one in memory.
func (m *Machine) Leave() {
	clear(m.fields[:cap(m.fields)])
	m.previews.batches, m.settling.Settle, m.settling.decision = nil, nil, nil
}

// Clock is the highest stamp of any entry. Checkpoints keep it from version 3 on.
func (m *Machine) Clock() uint64 { return m.ledger.clock }

func splitEntry(entry []byte) (stamp uint64, commands []byte) {
	if entry[0] == coldMark {
		entry = entry[1:]
	}
	stamp, commands, err := msgp.ReadUint64Bytes(entry)
	mustDecode(err)
	return stamp, commands
}

// Execute runs one command. others are the outcomes of a Settle's requests after the first, in a
// slice that is valid until the next call. What an outcome points to is never changed later.
func (m *Machine) Execute(logged *command.Logged) (outcome command.Outcome, others []command.Outcome) {
	if command.Needs(logged.Command) > m.ledger.version {
		panic("machine: the log holds a command ahead of its version")
	}
	m.searchHints = indexHints(logged.SearchHints)
	if settle, ok := logged.Command.(*command.Settle); ok {
		if len(settle.Claims) > 1 {
			m.Expect(settle)
			m.Prefetch()
		}
		outcomes := m.settle(settle, &logged.Decision)
		m.endCommand(m.settling.finished, m.settling.receipts)
		return outcomes[0], outcomes[1:]
	}
	switch h := &handlers[logged.Command.Kind()]; {
	case h.apply == nil:
		panic("machine: the log holds a command that is never logged")
	case h.isRecorded:
		outcome = m.runOnce(logged)
	default:
		outcome = h.apply(m, logged)
	}
	m.endCommand(nil, nil)
	return outcome, nil
}

// endCommand does what any command may have made due. A dropped tuple may end a group, whose last job may overfill a bag.
func (m *Machine) endCommand(finished []*Claim, messages []command.Receipt) {
	for m.dropExcess(); len(m.departures.groups)+len(m.groups.due)+len(m.groups.found.groups) > 0; m.dropExcess() {
		m.reportDepartures(finished, messages)
		m.sendFreedReports()
	}
	if m.saves.HasTravels() {
		m.endSaves(finished)
	}
}

// run carries out a request that has no recorded outcome.
func (m *Machine) run(logged *command.Logged) command.Outcome {
	if logged.DiskFull {
		return m.diskFull()
	}
	return handlers[logged.Command.Kind()].apply(m, logged)
}

func (m *Machine) out(c *command.Out, _ *command.Pick) command.Outcome {
	if !m.Accepts(c) {
		return command.Outcome{Status: command.Missed}
	}
	if len(c.Parcel.Runs) > 0 && c.Parcel.Runs[0].FanIn.ID != 0 {
		return m.outGroups(c)
	}
	m.storeParcel(c.Space, c.Area, &c.Parcel)
	return command.Outcome{Status: command.Done}
}

func (m *Machine) close(c *command.Close, _ *command.Pick) command.Outcome {
	switch c.Ending {
	case command.Refused:
		return command.Refuse(errcode.New(errcode.Overloaded,
			"the claimed jobs fill their share of the memory of shard %d's node; finish some, or raise --memory", m.shard))
	case command.OverQuota:
		return command.Refuse(errcode.New(errcode.DiskFull, "the space has reached its quota; take tuples out, or have the quota raised"))
	case command.TargetFull:
		return command.Refuse(errcode.New(errcode.DiskFull,
			"a disk of a shard that the tuples may go to is nearly full; take tuples out, drop a space or free some room"))
	default:
		return command.Outcome{Status: c.Ending}
	}
}

func (m *Machine) diskFull() command.Outcome { return command.DiskFullOn(m.shard) }

// storeParcel cannot fail.
func (m *Machine) storeParcel(space uint64, area wire.Area, parcel *command.Parcel) {
	for _, run := range parcel.Runs {
		if bag := m.BagOf(space, area.At(run.Schedule.Priority), run.Tuples); run.Luggage != nil {
			m.storeWithLuggage(bag, &run)
		} else if run.FanIn.ID != 0 {
			m.storeGrouped(bag, run)
		} else if run.Schedule.DelayMillis > 0 {
			m.insertDelayed(bag, int(run.Count), tuple.Rows(run.Tuples), run.Schedule.DelayMillis, 0)
		} else if ready := m.takePrecut(run.Tuples); ready != nil {
			m.insertPrecut(bag, ready[0].pieces)
		} else if b := m.capped(bag); b != nil {
			m.insertWinners(b, bag, int(run.Count), run.Tuples)
		} else {
			m.insert(bag, int(run.Count), run.Tuples)
		}
	}
	for i := range parcel.Updates {
		m.applyEffect(space, &parcel.Updates[i])
	}
}

// storeMessage stores a finish's effects on this shard.
func (m *Machine) storeMessage(space uint64, message *command.Message) {
	ready := m.takePrecut(message.Parcel)
	if ready == nil {
		m.storeParcel(space, wire.Waiting, m.open(message))
	}
	for _, run := range ready {
		m.insertPrecut(m.BagOf(space, wire.Waiting.At(run.priority), run.pieces[0].Tuples()), run.pieces)
	}
}

func (m *Machine) insert(bag store.BagKey, count int, batch []byte) (first uint64) {
	first = m.store.Append(bag, count, batch)
	m.inserted(bag, first, count, batch)
	return first
}

// inserted follows every way in which a tuple appears.
func (m *Machine) inserted(bag store.BagKey, first uint64, count int, batch []byte) {
	m.unbeaten.update.Pattern = nil
	m.Arrivals += count
	if bag.Priority() > 0 {
		m.notePriority(bag)
	}
	if len(m.marks) > 0 {
		m.eraseMarks(bag, batch)
	}
	m.recent.note(bag, batch)
	m.Views.Inserted(bag, first)
	m.rankInserted(bag, first, batch)
	if m.OnInsert != nil {
		m.OnInsert(bag, first, count, batch)
	}
}

// BagOf returns the bag of a batch's first tuple.
func (m *Machine) BagOf(space uint64, area wire.Area, batch []byte) store.BagKey {
	m.fields = tuple.Fields(batch, m.fields)
	var signature [96]byte
	return m.bag(space, area, tuple.AppendSignature(signature[:0], m.fields))
}

func (m *Machine) bag(space uint64, area wire.Area, signature tuple.Signature) store.BagKey {
	if !m.lastBag.Is(space, area, signature) {
		m.lastBag = store.NewBagKey(space, area, signature)
	}
	return m.lastBag
}

// OnlyBag returns the one bag of the waiting area that a pattern can match, or "" if there may be several.
func (m *Machine) OnlyBag(space uint64, pattern []byte) store.BagKey {
	return m.target(space, pattern).bag
}

// Dropped reports whether the space is gone.
func (m *Machine) Dropped(space uint64) bool { return m.ledger.dropped[space] }

func (m *Machine) drop(space uint64) {
	if m.Dropped(space) {
		return
	}
	m.ledger.dropped[space] = true
	m.saves.DropSpace(space)
	m.dropPuts(space)
	m.dropClaims(space)
	m.dropAnswers(space)
	inSpace := func(bag store.BagKey, _ uint64) bool { return bag.Space() == space }
	maps.DeleteFunc(m.ledger.finished, inSpace)
	maps.DeleteFunc(m.ledger.removed, inSpace)
	m.stages.DropSpace(space)
	delete(m.ledger.pauses, space)
	delete(m.ledger.kept, space)
	m.dropGroups(space)
	m.dropNotes(space)
	m.dropPriorities(space)
	m.dropDelays(space)
	m.ledger.expected = slices.DeleteFunc(m.ledger.expected, func(e Expected) bool { return e.Space == space })
	m.dropReplacements(space)
	m.dropWideBags(space)
	m.dropPending(space)
	m.dropCaps(space)
	delete(m.ledger.moves, space)
	m.returned.dropSpace(space)
	m.store.DropSpace(space)
}

// mustDecode stops on bytes that passed their checksum and still do not decode.
func mustDecode(err error) {
	if err != nil {
		panic("machine: " + err.Error())
	}
}
