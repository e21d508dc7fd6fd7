package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/groups"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Requests run once because each outcome is recorded in the entry that causes it.
//
// A library request is recorded under its slot, where a higher Seq or Attempt
// replaces it: the client sends those only once it knows the earlier outcome. A
// named request is recorded under its name for good. It carries a library ID too,
// which holds the endings that leave the name open: a cancel, and a refusal that
// depends on the moment.
//
// Forgetting a slot raises a floor to that request's stamp. A retry carries the
// stamp of its first send, so a forgotten request is refused and never run again.

func slotOf(c *command.Request) slotID { return slotID{c.Client, c.Slot} }
func (r *slotRecord) id() slotID       { return slotID{r.Client, r.Slot} }
func (id slotID) hash() uint64         { return scramble(scramble(id.client) + uint64(id.slot)) }

// Decided returns the outcome that c has without being run, which is Undecided if
// there is none. Any other outcome is final, even on a replica that lags, except that an
// Acknowledge may replace a take's tuples, and the slot's next request its record.
func (m *Machine) Decided(c *command.Request) command.Outcome {
	outcome, _ := m.decided(c)
	return outcome
}

func (m *Machine) decided(c *command.Request) (command.Outcome, *slotRecord) {
	if m.Dropped(c.Space) {
		return command.SpaceDropped(), nil
	}
	if c.Name != "" {
		// A miss or a Redirect settles only its own attempt and those before it.
		named := m.named(namePrefix, c)
		if named.Status != command.Undecided && (named.Status != command.Missed && named.Status != command.Wide || named.Attempt >= c.Attempt) {
			return named, nil
		}
	}
	if c.Client == 0 {
		return command.Outcome{}, nil
	}
	record := m.slotRecordOf(c)
	switch {
	case record == nil && c.Name == "" && c.Stamp <= m.ledger.floor && m.ledger.floor > 0,
		record != nil && c.Seq < record.Seq:
		return command.Refuse(errcode.New(errcode.OutcomeUnknown,
			"the request is older than the shard remembers, so it was not run again")), nil
	case record == nil || c.Seq > record.Seq:
		return command.Outcome{}, record
	case c.Space != record.Space:
		return base.Mismatch(), nil
	case c.Attempt < record.Attempt:
		return command.Outcome{Status: command.Missed}, nil
	case c.Attempt > record.Attempt && record.Outcome.Status == command.Missed:
		return command.Outcome{}, record
	}
	m.joinHaul(record)
	return record.Outcome, record
}

// MissedItsSpace reports whether a request has not run here, and never will, because its space is gone.
// A slot's record outlives its space. A named request must be one that leavesTrace.
func (m *Machine) MissedItsSpace(c *command.Request) bool {
	if !m.Dropped(c.Space) {
		return false
	}
	if record := m.slotRecordOf(c); record != nil {
		return record.Seq < c.Seq
	}
	return c.Stamp > m.ledger.floor && !m.Failed()
}

// slotRecordOf returns the latest record of c's slot that bears on c, or nil.
func (m *Machine) slotRecordOf(c *command.Request) *slotRecord {
	if record := m.slots.get(slotOf(c)); record != nil {
		return record
	}
	return m.spilledRecord(c)
}

// runOnce runs a request unless it has an outcome, and records the new one.
func (m *Machine) runOnce(logged *command.Logged) command.Outcome {
	c := command.RequestOf(logged.Command)
	outcome, record := m.verdict(logged.Command, c)
	if outcome.Status != command.Undecided {
		return outcome
	}
	if m.Updates.IsPending(c) {
		return m.Updates.RunBesidePending(logged, func() command.Outcome { return m.runAndRecord(logged, c, record) })
	}
	return m.runAndRecord(logged, c, record)
}

func (m *Machine) runAndRecord(logged *command.Logged, c *command.Request, slot *slotRecord) command.Outcome {
	outcome := m.run(logged)
	if m.hauls.current != nil {
		m.recordHaul(c, slot, &outcome)
	} else if outcome.Status != command.Undecided || logged.Command.Kind() == command.KindKeep {
		m.recordWithTrace(c, slot, &outcome, logged.Command.Kind())
	}
	m.countKept(logged.Command, &outcome)
	return outcome
}

func (m *Machine) recordWithTrace(c *command.Request, slot *slotRecord, outcome *command.Outcome, kind command.Kind) {
	if kind == command.KindUpdate {
		m.countCopy(c, outcome)
	}
	if m.record(c, slot, outcome) == nil && c.Client != 0 && m.leavesTrace(kind) {
		m.recordSlot(c, slot, &command.Outcome{})
	}
}

// leavesTrace reports whether a named request of this kind also gets a record without an outcome in its slot, since its name goes with its space.
func (m *Machine) leavesTrace(kind command.Kind) bool {
	return (kind == command.KindOut || kind == command.KindUpdate) && m.Version() >= wire.Version4
}

// record keeps an outcome for retries. slot is the record that decided returned. It returns the
// slot's record, if the outcome went there.
func (m *Machine) record(c *command.Request, slot *slotRecord, outcome *command.Outcome) *slotRecord {
	switch {
	case c.Name != "" && !outcome.LeavesNameOpen():
		if outcome.Attempt = c.Attempt; outcome.Secret != 0 {
			m.countCopy(c, outcome)
		}
		m.putNamed(namePrefix, c, outcome)
	case c.Client != 0:
		return m.recordSlot(c, slot, outcome)
	}
	return nil
}

func (m *Machine) recordSlot(c *command.Request, record *slotRecord, outcome *command.Outcome) *slotRecord {
	if record != nil && !record.spilled {
		m.dropAnswer(record)
	}
	m.Groups.FreeReports(groups.Taker{Client: c.Client, Slot: c.Slot})
	m.answerBytes += outcome.RowBytes()
	if record == nil || !record.unsaved {
		record = m.newSlotRecord(slotOf(c), record)
	}
	record.Seq, record.Attempt, record.Space, record.Outcome = c.Seq, c.Attempt, c.Space, *outcome
	record.Stamp = max(record.Stamp, c.Stamp)
	record.Seen = max(record.Stamp, m.Stamp)
	return record
}

// Crowded reports whether the slots that the shard remembers take too much room.
func (m *Machine) Crowded() bool {
	count, bytes := m.slots.count, m.answerBytes
	for _, g := range m.ledger.spilled {
		count, bytes = count+g.Records, bytes+g.Bytes
	}
	return count > limits.CrowdedRecords || bytes > limits.CrowdedRecordBytes
}

// Floor is the stamp up to which unrecorded requests are refused.
func (m *Machine) Floor() uint64 { return m.ledger.floor }

// Forgets reports whether a Forget with this stamp would drop a record.
func (m *Machine) Forgets(before uint64) bool {
	if len(m.ledger.spilled) > 0 {
		return m.ledger.spilled[0].Seen < before
	}
	for record := range m.slots.values() {
		if record.Seen < before {
			return true
		}
	}
	return false
}

func (m *Machine) forget(before uint64) {
	if all := m.forgetSpilled(before); !all {
		return
	}
	for _, record := range slices.Collect(m.slots.values()) {
		if record.Seen < before {
			m.ledger.floor = max(m.ledger.floor, record.Stamp, 1)
			m.removeSlotRecord(record)
		}
	}
}

// Home returns the attempt in force for a named open take. Its status is None once
// the take has ended without a tuple. If attempt 0 has an outcome, it returns that, marked as Directed.
func (m *Machine) Home(c *command.Request) command.Outcome {
	if m.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	home := m.named(homePrefix, c)
	if home.Status == command.Undecided {
		home = m.firstOutcome(c)
	}
	if home.Status == command.Undecided {
		home.Status = command.Done
	}
	return home
}

// advance records an ending that leaves the name open under the library ID, and no copy of
// that request gets another attempt afterwards.
func (m *Machine) advance(c *command.Advance, d *command.Decision) command.Outcome {
	home := m.Home(&c.Request)
	if home.Status != command.Done || home.Directed || home.Attempt != c.Attempt {
		return home
	}
	var slot *slotRecord
	hasSlot := c.Client != 0 && m.Version() >= wire.Version3
	if hasSlot {
		switch slot = m.slotRecordOf(&c.Request); {
		case slot == nil || slot.Seq < c.Seq:
		case slot.Seq == c.Seq && slot.Outcome.Status == command.Refused:
			return slot.Outcome
		default:
			return command.Outcome{Status: command.Cancelled}
		}
	}
	if d.DiskFull || c.LeavesNameOpen() {
		outcome := m.run(&command.Logged{Command: &command.Close{Ending: c.Ending}, Decision: *d})
		if hasSlot {
			m.recordSlot(&c.Request, slot, &outcome)
		}
		return outcome
	}
	if c.Ending != command.Undecided {
		home.Status = c.Ending
	} else {
		home.Attempt, home.Shard = home.Attempt+1, c.Shard
	}
	m.putNamed(homePrefix, &c.Request, &home)
	return home
}

// acknowledge leaves the name closed, so that a late copy of its take removes nothing.
func (m *Machine) acknowledge(c *command.Request) command.Outcome {
	if m.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	if c.Name == "" {
		m.acknowledgeSlot(c)
		return command.Outcome{Status: command.Done}
	}
	switch named := m.named(namePrefix, c); {
	case errcode.Code(named.Code) == errcode.IDMismatch:
		return named
	case len(named.Tuples) > 0:
		m.uncountKept(c.Space, &named)
		m.Groups.FreeReports(groups.TakerOf(c))
		refusal := namedRecord{m.namedRecord(namePrefix, c).Digest, acknowledged()}
		refusal.Outcome.IsCopy = named.IsCopy
		m.store.Shrink(c.Space, namePrefix+c.Name, m.Encode(&refusal))
	case named.Status == command.Undecided || named.Status == command.Missed:
		if later := m.afterAttempts(c); later.Status != command.Undecided {
			return later
		}
	}
	return command.Outcome{Status: command.Done}
}

// acknowledgeSlot is for a client that has gone on to its slot's next request.
func (m *Machine) acknowledgeSlot(c *command.Request) {
	record := m.slots.get(slotOf(c))
	if record == nil && m.Version() >= wire.Version3 {
		record = m.spilledRecord(c)
	}
	if record != nil && record.Seq == c.Seq && record.answerBytes() > 0 {
		if record.spilled {
			m.freeShelved(record.id())
		}
		m.replaceAnswer(record, acknowledged())
	}
}

// replaceAnswer gives a slot's request another outcome, so that its tuples can go.
func (m *Machine) replaceAnswer(record *slotRecord, outcome command.Outcome) {
	same := command.Request{Space: record.Space, Client: record.Client, Slot: record.Slot, Seq: record.Seq, Attempt: record.Attempt, Stamp: record.Stamp}
	m.recordSlot(&same, record, &outcome)
}

func acknowledged() command.Outcome {
	return command.Refuse(errcode.New(errcode.OutcomeUnknown, errcode.Acknowledged))
}

func (m *Machine) named(prefix string, c *command.Request) command.Outcome {
	return m.namedRecord(prefix, c).Outcome
}

func (m *Machine) namedRecord(prefix string, c *command.Request) (record namedRecord) {
	value, ok := m.store.Get(c.Space, prefix+c.Name)
	if !ok {
		return record
	}
	base.Decode(value, &record)
	if record.Digest != c.Digest && (c.Digest != command.AnyCopy || !m.leadsToCopy(prefix, &record.Outcome)) {
		record.Outcome = base.Mismatch()
	}
	return record
}

func (m *Machine) putNamed(prefix string, c *command.Request, outcome *command.Outcome) {
	m.store.Put(c.Space, prefix+c.Name, m.Encode(&namedRecord{c.Digest, *outcome}))
}

// recordUpdate keeps the outcome of an update that was pending.
func (m *Machine) recordUpdate(c *command.Request, outcome command.Outcome) {
	// A name is recorded even if its client has gone on to its slot's next request.
	earlier, slot := m.decided(c)
	if earlier.Status == command.Undecided {
		m.recordWithTrace(c, slot, &outcome, command.KindUpdate)
	} else if c.Name != "" && m.named(namePrefix, c).Status == command.Undecided && !outcome.LeavesNameOpen() {
		m.countCopy(c, &outcome)
		m.record(c, nil, &outcome)
	}
}

// hasNumberedBatches reports whether a load has stored any in a space on this shard.
func (m *Machine) hasNumberedBatches(space uint64) bool {
	return m.store.HasRecord(space, namePrefix+wire.NumberedBatchesFrom, namePrefix+wire.NumberedBatchesEnd)
}

// AnswerBytes is the size of the answer in memory that an unnamed request's own would replace.
func (m *Machine) AnswerBytes(c *command.Request) int {
	if record := m.slots.get(slotOf(c)); record != nil {
		return record.answerBytes()
	}
	return 0
}
