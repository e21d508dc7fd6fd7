package requests

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Requests run once because each outcome is recorded in the entry that causes it.
//
// A library request is recorded under its slot, where a higher Seq or Attempt
// replaces it: the client sends those only once it knows the earlier outcome. A
// named request is recorded under its name for good. It carries a library ID too,
// which holds the endings that leave the name open: a cancel, and a refusal for
// lack of room.
//
// Forgetting a slot raises a floor to that request's stamp. A retry carries the
// stamp of its first send, so a forgotten request is refused and never run again.

// State is the outcomes that a shard keeps for retries.
type State struct {
	wiring

	slots base.Table[SlotID, Record]
	// answerBytes is the size of the tuples in slots.
	answerBytes int
	hauls       hauls
	floor       uint64
	// spilled are the generations of slot records in the store, oldest first.
	spilled []Generation
	// kept has each space's KeptBytes.
	kept    map[uint64]uint64
	changes slotChanges
}

// SlotOf returns the slot of a request.
func SlotOf(c *command.Request) SlotID { return SlotID{c.Client, c.Slot} }

// ID names the record's slot.
func (r *Record) ID() SlotID   { return SlotID{r.Client, r.Slot} }
func (id SlotID) hash() uint64 { return base.Scramble(base.Scramble(id.client) + uint64(id.slot)) }

// Decided returns the outcome that c has without being run, which is Undecided if
// there is none. Any other outcome is final, even on a replica that lags, except that an
// Acknowledge may replace a take's tuples, and the slot's next request its record.
func (st *State) Decided(c *command.Request) command.Outcome {
	outcome, _ := st.Lookup(c)
	return outcome
}

// Lookup is Decided, and also returns the record that Keep needs. That may be nil.
func (st *State) Lookup(c *command.Request) (command.Outcome, *Record) {
	if st.Dropped(c.Space) {
		return command.SpaceDropped(), nil
	}
	if c.Name != "" {
		// A miss or a Redirect settles only its own attempt and those before it.
		named := st.named(NamePrefix, c)
		if named.Status != command.Undecided && (named.Status != command.Missed && named.Status != command.Wide || named.Attempt >= c.Attempt) {
			return named, nil
		}
	}
	if c.Client == 0 {
		return command.Outcome{}, nil
	}
	record := st.slotRecordOf(c)
	switch {
	case record == nil && c.Name == "" && c.Stamp <= st.floor && st.floor > 0,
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
	st.joinHaul(record)
	return record.Outcome, record
}

// MissedItsSpace reports whether a request has not run here, and never will, because its space is gone.
// A slot's record outlives its space. A named request must be one that leavesTrace.
func (st *State) MissedItsSpace(c *command.Request) bool {
	if !st.Dropped(c.Space) {
		return false
	}
	if record := st.slotRecordOf(c); record != nil {
		return record.Seq < c.Seq
	}
	return c.Stamp > st.floor && !st.kernel.Failed()
}

// slotRecordOf returns the latest record of c's slot that bears on c, or nil.
func (st *State) slotRecordOf(c *command.Request) *Record {
	if record := st.slots.Get(SlotOf(c)); record != nil {
		return record
	}
	return st.spilledRecord(c)
}

// KeepOutcome keeps the outcome of a command that has just run. slot is the record that LookupCommand returned.
func (st *State) KeepOutcome(ran command.Command, c *command.Request, slot *Record, outcome *command.Outcome) {
	if st.hauls.current != nil {
		st.recordHaul(c, slot, outcome)
	} else if outcome.Status != command.Undecided || ran.Kind() == command.KindKeep {
		st.recordWithTrace(c, slot, outcome, ran.Kind())
	}
	st.countKept(ran, outcome)
}

func (st *State) recordWithTrace(c *command.Request, slot *Record, outcome *command.Outcome, kind command.Kind) {
	if kind == command.KindUpdate {
		st.countCopy(c, outcome)
	}
	if st.Keep(c, slot, outcome) == nil && c.Client != 0 && st.leavesTrace(kind) {
		st.recordSlot(c, slot, &command.Outcome{})
	}
}

// leavesTrace reports whether a named request of this kind also gets a record without an outcome in its slot, since its name goes with its space.
func (st *State) leavesTrace(kind command.Kind) bool {
	return (kind == command.KindOut || kind == command.KindUpdate) && st.Version() >= wire.Version4
}

// Keep keeps an outcome for retries. slot is the record that Lookup returned. It returns the
// slot's record, if the outcome went there.
func (st *State) Keep(c *command.Request, slot *Record, outcome *command.Outcome) *Record {
	switch {
	case c.Name != "" && !outcome.LeavesNameOpen(st.Version()):
		if outcome.Attempt = c.Attempt; outcome.Secret != 0 {
			st.countCopy(c, outcome)
		}
		st.putNamed(NamePrefix, c, outcome)
	case c.Client != 0:
		return st.recordSlot(c, slot, outcome)
	}
	return nil
}

func (st *State) recordSlot(c *command.Request, record *Record, outcome *command.Outcome) *Record {
	if record != nil && !record.spilled {
		st.dropAnswer(record)
	}
	st.groups.FreeReportsOf(c.Client, c.Slot)
	st.answerBytes += outcome.RowBytes()
	if record == nil || !record.unsaved {
		record = st.newSlotRecord(SlotOf(c), record)
	}
	record.Seq, record.Attempt, record.Space, record.Outcome = c.Seq, c.Attempt, c.Space, *outcome
	record.Stamp = max(record.Stamp, c.Stamp)
	record.Seen = max(record.Stamp, st.Stamp)
	return record
}

// Crowded reports whether the slots that the shard remembers take too much room.
func (st *State) Crowded() bool {
	count, bytes := st.slots.Len(), st.answerBytes
	for _, g := range st.spilled {
		count, bytes = count+g.Records, bytes+g.Bytes
	}
	return count > limits.CrowdedRecords || bytes > limits.CrowdedRecordBytes
}

// Floor is the stamp up to which unrecorded requests are refused.
func (st *State) Floor() uint64 { return st.floor }

// Forgets reports whether a Forget with this stamp would drop a record.
func (st *State) Forgets(before uint64) bool {
	if len(st.spilled) > 0 {
		return st.spilled[0].Seen < before
	}
	for record := range st.slots.Values() {
		if record.Seen < before {
			return true
		}
	}
	return false
}

// Forget drops the records that were last seen before a stamp, and raises the floor to cover them.
func (st *State) Forget(before uint64) {
	if all := st.forgetSpilled(before); !all {
		return
	}
	for _, record := range slices.Collect(st.slots.Values()) {
		if record.Seen < before {
			st.floor = max(st.floor, record.Stamp, 1)
			st.removeSlotRecord(record)
		}
	}
}

// Home returns the attempt in force for a named open take. Its status is None once
// the take has ended without a tuple. If attempt 0 has an outcome, it returns that, marked as Directed.
func (st *State) Home(c *command.Request) command.Outcome {
	if st.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	home := st.named(HomePrefix, c)
	if home.Status == command.Undecided {
		home = st.firstOutcome(c)
	}
	if home.Status == command.Undecided {
		home.Status = command.Done
	}
	return home
}

// Advance records an ending that leaves the name open under the library ID, and no copy of
// that request gets another attempt afterwards.
func (st *State) Advance(c *command.Advance, d *command.Decision) command.Outcome {
	home := st.Home(&c.Request)
	if home.Status != command.Done || home.Directed || home.Attempt != c.Attempt {
		return home
	}
	var slot *Record
	hasSlot := c.Client != 0 && st.Version() >= wire.Version3
	if hasSlot {
		switch slot = st.slotRecordOf(&c.Request); {
		case slot == nil || slot.Seq < c.Seq:
		case slot.Seq == c.Seq && slot.Outcome.Status == command.Refused:
			return slot.Outcome
		default:
			return command.Outcome{Status: command.Cancelled}
		}
	}
	if d.DiskFull || c.LeavesNameOpen() {
		outcome := st.kernel.Run(&command.Logged{Command: &command.Close{Ending: c.Ending}, Decision: *d})
		if hasSlot {
			st.recordSlot(&c.Request, slot, &outcome)
		}
		return outcome
	}
	if c.Ending != command.Undecided {
		home.Status = c.Ending
	} else {
		home.Attempt, home.Shard = home.Attempt+1, c.Shard
	}
	st.putNamed(HomePrefix, &c.Request, &home)
	return home
}

// Acknowledge leaves the name closed, so that a late copy of its take removes nothing.
func (st *State) Acknowledge(c *command.Request) command.Outcome {
	if st.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	if c.Name == "" {
		st.acknowledgeSlot(c)
		return command.Outcome{Status: command.Done}
	}
	switch named := st.named(NamePrefix, c); {
	case errcode.Code(named.Code) == errcode.IDMismatch:
		return named
	case len(named.Tuples) > 0:
		st.uncountKept(c.Space, &named)
		st.groups.FreeReportsOfTake(c)
		refusal := namedRecord{st.namedRecord(NamePrefix, c).Digest, acknowledged()}
		refusal.Outcome.IsCopy = named.IsCopy
		st.Store.Shrink(c.Space, NamePrefix+c.Name, st.Encode(&refusal))
	case named.Status == command.Undecided || named.Status == command.Missed:
		if later := st.afterAttempts(c); later.Status != command.Undecided {
			return later
		}
	}
	return command.Outcome{Status: command.Done}
}

// acknowledgeSlot is for a client that has gone on to its slot's next request.
func (st *State) acknowledgeSlot(c *command.Request) {
	record := st.slots.Get(SlotOf(c))
	if record == nil && st.Version() >= wire.Version3 {
		record = st.spilledRecord(c)
	}
	if record != nil && record.Seq == c.Seq && record.answerBytes() > 0 {
		if record.spilled {
			st.freeShelved(record.ID())
		}
		st.replaceAnswer(record, acknowledged())
	}
}

// replaceAnswer gives a slot's request another outcome, so that its tuples can go.
func (st *State) replaceAnswer(record *Record, outcome command.Outcome) {
	same := command.Request{Space: record.Space, Client: record.Client, Slot: record.Slot, Seq: record.Seq, Attempt: record.Attempt, Stamp: record.Stamp}
	st.recordSlot(&same, record, &outcome)
}

func acknowledged() command.Outcome {
	return command.Refuse(errcode.New(errcode.OutcomeUnknown, errcode.Acknowledged))
}

func (st *State) named(prefix string, c *command.Request) command.Outcome {
	return st.namedRecord(prefix, c).Outcome
}

func (st *State) namedRecord(prefix string, c *command.Request) (record namedRecord) {
	value, ok := st.Store.Get(c.Space, prefix+c.Name)
	if !ok {
		return record
	}
	base.Decode(value, &record)
	if record.Digest != c.Digest && (c.Digest != command.AnyCopy || !st.leadsToCopy(prefix, &record.Outcome)) {
		record.Outcome = base.Mismatch()
	}
	return record
}

func (st *State) putNamed(prefix string, c *command.Request, outcome *command.Outcome) {
	st.Store.Put(c.Space, prefix+c.Name, st.Encode(&namedRecord{c.Digest, *outcome}))
}

// KeepUpdate keeps the outcome of an update that was pending.
func (st *State) KeepUpdate(c *command.Request, outcome command.Outcome) {
	// A name is recorded even if its client has gone on to its slot's next request.
	earlier, slot := st.Lookup(c)
	if earlier.Status == command.Undecided {
		st.recordWithTrace(c, slot, &outcome, command.KindUpdate)
	} else if c.Name != "" && st.named(NamePrefix, c).Status == command.Undecided && !outcome.LeavesNameOpen(st.Version()) {
		st.countCopy(c, &outcome)
		st.Keep(c, nil, &outcome)
	}
}

// HasNumberedBatches reports whether a load has stored any in a space on this shard.
func (st *State) HasNumberedBatches(space uint64) bool {
	return st.Store.HasRecord(space, NamePrefix+wire.NumberedBatchesFrom, NamePrefix+wire.NumberedBatchesEnd)
}

// AnswerBytes is the size of the answer in memory that an unnamed request's own would replace.
func (st *State) AnswerBytes(c *command.Request) int {
	if record := st.slots.Get(SlotOf(c)); record != nil {
		return record.answerBytes()
	}
	return 0
}
