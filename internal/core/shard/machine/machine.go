// Package machine is a shard's replicated state machine: commands in, outcomes
// out. It has no clock, socket or goroutine, and no outcome depends on an index,
// a reservation or map order, so all replicas stay equal.
//
// This package is the kernel: it applies commands, records their outcomes, inserts and removes tuples, and keeps
// claims. Each other feature is a subpackage that owns its state and records. wiring.go connects them.
package machine

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/bills"
	"github.com/shardline/shardline/internal/core/shard/machine/caps"
	"github.com/shardline/shardline/internal/core/shard/machine/delays"
	"github.com/shardline/shardline/internal/core/shard/machine/groups"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
	"github.com/shardline/shardline/internal/core/shard/machine/policies"
	"github.com/shardline/shardline/internal/core/shard/machine/previews"
	"github.com/shardline/shardline/internal/core/shard/machine/probes"
	"github.com/shardline/shardline/internal/core/shard/machine/replacements"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/shard/machine/returned"
	"github.com/shardline/shardline/internal/core/shard/machine/spans"
	"github.com/shardline/shardline/internal/core/shard/machine/tallies"
	"github.com/shardline/shardline/internal/core/shard/machine/tenures"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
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
	base.Common
	shard uint32
	store *store.Shard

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
	// OnLater sees a job say "later", with how often it has done so. With zero times, the next claim of such a job has ended.
	OnLater func(bag store.BagKey, job []byte, times uint32, delayMillis uint64)
	// OnMarkedEnd, if set, sees the end of a claim that has a mark.
	OnMarkedEnd func(*Claim)
	// Decoder may be replaced by one that a node's machines share. It keeps alive the entries that it last decoded, which may be large.
	Decoder *command.Decoder
	// Views are those of the scans that are under way.
	Views *scanview.Set

	// These are the features, each of which owns its state. Their owner may read them, but only commands change them.
	Bills        bills.State
	Caps         caps.State
	Delays       delays.State
	Groups       groups.State
	Moves        moves.State
	Outboxes     outbox.State
	Policies     policies.State
	Previews     previews.State
	Probes       probes.State
	Requests     requests.State
	Replacements replacements.State
	Returned     returned.State
	Spans        spans.State
	Tallies      tallies.State
	Tenures      tenures.State
	Updates      updates.State

	ledger    ledger
	claims    claimTable
	changes   changes
	notes     noteIndex
	takenBack takenBack
	outrun    takenBack
	overtaken takenBack
	copies    *secondcopy.Table
	// hasCopyable is set once this process has known a claim that allows second copies.
	hasCopyable bool
	stages      *stages.Marks
	puts        puts
	pieces      pieces
	saves       *saves.Book
	lengths     map[store.BagKey]*jobLengths
	downtime    downtime

	// expected is what Prefetch is to read, and prefetched keeps those reads from being optimized away.
	expected   expected
	prefetched uint64
	// replacedBy is a pattern while its matches that are removed are to be replaced. See removal.go.
	replacedBy []byte
	// comebacks say which tuples of the latest take were being served ahead of their bag.
	comebacks []comeback
	settling  settling
}

// Open loads a shard's state from s.
func Open(shard uint32, s *store.Shard) *Machine {
	m := &Machine{
		shard:   shard,
		store:   s,
		Common:  base.New(shard, s),
		Decoder: new(command.Decoder),
		claims:  newClaimTable(),
		lengths: map[store.BagKey]*jobLengths{},
	}
	m.Views = scanview.Load(s, m.CopyMatch)
	m.wire()
	m.saves = saves.Open(s, valuesOfSaves{m})
	m.load()
	return m
}

// BeginEntry starts a log entry. Encoded commands follow.
func BeginEntry(dst []byte, stamp uint64) []byte { return msgp.AppendUint64(dst, stamp) }

// Apply runs the commands of one log entry in order.
func (m *Machine) Apply(entry []byte) {
	var c command.Logged
	m.Requests.SetUnanswered(true)
	for rest := m.Enter(entry); len(rest) > 0 && !m.Failed(); {
		rest = m.decodeOver(&c, rest)
		m.Execute(&c)
	}
	m.Requests.SetUnanswered(false)
}

// Failed reports that the store has failed. The last command's outcome may then be false, and no other may run.
func (m *Machine) Failed() bool { return m.store.Failed() }

// decodeOver decodes a command that is valid until the next call. The machine keeps nothing of
// a command but the entry's bytes that it points to.
func (m *Machine) decodeOver(c *command.Logged, encoded []byte) (rest []byte) {
	rest, err := m.Decoder.Next(c, encoded)
	base.MustDecode(err)
	return rest
}

// Enter begins to apply an entry, and returns its commands. The leader, which has
// them decoded already, calls this and Execute in place of Apply.
func (m *Machine) Enter(entry []byte) (commands []byte) {
	m.Stamp, commands = base.SplitEntry(entry)
	m.downtime.note(m.ledger.clock, m.Stamp)
	m.ledger.clock = max(m.ledger.clock, m.Stamp)
	m.Tenures.CountEntry()
	return commands
}

// Leave lets go of the entry that has been applied. Otherwise each of a node's replicas would keep its last one in memory.
func (m *Machine) Leave() {
	clear(m.Fields[:cap(m.Fields)])
	m.Previews.Leave()
	m.settling.Settle, m.settling.decision = nil, nil
}

// Clock is the highest stamp of any entry. Checkpoints keep it from version 3 on.
func (m *Machine) Clock() uint64 { return m.ledger.clock }

// Execute runs one command. others are the outcomes of a Settle's requests after the first, in a
// slice that is valid until the next call. What an outcome points to is never changed later.
func (m *Machine) Execute(logged *command.Logged) (outcome command.Outcome, others []command.Outcome) {
	if command.Needs(logged.Command) > m.LogVersion {
		panic("machine: the log holds a command ahead of its version")
	}
	m.Updates.UseHints(logged.SearchHints)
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
	for m.Caps.DropExcess(); m.Groups.HasReports(); m.Caps.DropExcess() {
		m.Groups.ReportDepartures(finishedClaims(finished), messages)
		m.Groups.SendFreedReports()
	}
	if m.saves.HasTravels() {
		m.endSaves(finished)
	}
}

// runOnce runs a request unless it has an outcome, and records the new one.
func (m *Machine) runOnce(logged *command.Logged) command.Outcome {
	c := command.RequestOf(logged.Command)
	outcome, record := m.Requests.LookupCommand(logged.Command, c)
	if outcome.Status != command.Undecided {
		return outcome
	}
	if m.Updates.IsPending(c) {
		return m.Updates.RunBesidePending(logged, func() command.Outcome { return m.runAndRecord(logged, c, record) })
	}
	return m.runAndRecord(logged, c, record)
}

func (m *Machine) runAndRecord(logged *command.Logged, c *command.Request, slot *requests.Record) command.Outcome {
	outcome := m.run(logged)
	m.Requests.KeepOutcome(logged.Command, c, slot, &outcome)
	return outcome
}

// run carries out a request that has no recorded outcome.
func (m *Machine) run(logged *command.Logged) command.Outcome {
	if logged.DiskFull {
		return m.DiskFull()
	}
	return handlers[logged.Command.Kind()].apply(m, logged)
}

func (m *Machine) out(c *command.Out, _ *command.Pick) command.Outcome {
	if !m.Spans.Accepts(c) {
		return command.Outcome{Status: command.Missed}
	}
	if len(c.Parcel.Runs) > 0 && c.Parcel.Runs[0].FanIn.ID != 0 {
		return m.Groups.Out(c)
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
	case command.WrongTag:
		return command.Refuse(errcode.New(errcode.WrongTag, "the bag requires another tag"))
	case command.TargetFull:
		return command.Refuse(errcode.New(errcode.DiskFull,
			"a disk of a shard that the tuples may go to is nearly full; take tuples out, drop a space or free some room"))
	default:
		return command.Outcome{Status: c.Ending}
	}
}

// storeParcel cannot fail.
func (m *Machine) storeParcel(space uint64, area wire.Area, parcel *command.Parcel) {
	for _, run := range parcel.Runs {
		if bag := m.BagOf(space, area.At(run.Schedule.Priority), run.Tuples); run.Luggage != nil {
			m.storeWithLuggage(bag, &run)
		} else if run.FanIn.ID != 0 {
			m.Groups.StoreRun(bag, run)
		} else if run.Schedule.DelayMillis > 0 {
			m.Delays.Insert(bag, int(run.Count), tuple.Rows(run.Tuples), run.Schedule.DelayMillis, 0)
		} else if ready := m.Previews.TakePrecut(run.Tuples); ready != nil {
			m.insertPrecut(bag, ready[0].Pieces)
		} else if m.Caps.Applies(bag) {
			m.Caps.InsertWinners(bag, int(run.Count), run.Tuples)
		} else {
			m.insert(bag, int(run.Count), run.Tuples)
		}
	}
	for i := range parcel.Updates {
		m.Updates.ApplyEffect(space, &parcel.Updates[i])
	}
}

// storeMessage stores a finish's effects on this shard.
func (m *Machine) storeMessage(space uint64, message *command.Message) {
	ready := m.Previews.TakePrecut(message.Parcel)
	if ready == nil {
		m.storeParcel(space, wire.Waiting, m.OpenMessage(message))
	}
	for _, run := range ready {
		m.insertPrecut(m.BagOf(space, wire.Waiting.At(run.Priority), run.Pieces[0].Tuples()), run.Pieces)
	}
}

func (m *Machine) insert(bag store.BagKey, count int, batch []byte) (first uint64) {
	first = m.store.Append(bag, count, batch)
	m.inserted(bag, first, count, batch)
	return first
}

// inserted follows every way in which a tuple appears.
func (m *Machine) inserted(bag store.BagKey, first uint64, count int, batch []byte) {
	m.Updates.NoteBagChanged()
	m.Arrivals += count
	if bag.Priority() > 0 {
		m.NotePriority(bag)
	}
	m.Probes.Inserted(bag, batch)
	m.Views.Inserted(bag, first)
	m.Caps.RankInserted(bag, first, batch)
	if m.OnInsert != nil {
		m.OnInsert(bag, first, count, batch)
	}
}

func (m *Machine) drop(space uint64) {
	if m.Dropped(space) {
		return
	}
	m.DroppedSpaces[space] = true
	m.saves.DropSpace(space)
	m.dropPuts(space)
	m.dropClaims(space)
	m.Requests.DropSpace(space)
	m.Tallies.DropSpace(space)
	m.stages.DropSpace(space)
	m.Policies.DropSpace(space)
	m.Groups.DropSpace(space)
	m.dropNotes(space)
	m.DropPriorities(space)
	m.Delays.DropSpace(space)
	m.Moves.DropSpace(space)
	m.Replacements.DropSpace(space)
	m.Spans.DropSpace(space)
	m.Updates.DropSpace(space)
	m.Caps.DropSpace(space)
	m.Returned.DropSpace(space)
	m.store.DropSpace(space)
}

// keptOut counts new tuples that a cap has not admitted.
func (m *Machine) keptOut(bag store.BagKey, count int) {
	m.Arrivals += count
	if m.OnLose != nil {
		m.OnLose(bag, count)
	}
}

// Close gives back what the machine holds of its node's budget for previews.
func (m *Machine) Close() { m.Previews.DropFrom(0) }
