package machine

import (
	"bytes"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// From cluster version 2 on, slots, claims and messages are stored in packs: large records with the
// numbers from zero up. Each checkpoint adds packs with what has changed, or replaces them all with
// the whole state. Read in order, they give the state of the last checkpoint.
//
// A pack is entries laid end to end. An entry is one byte for its kind, and a MessagePack value.
const (
	endedEntry   = 1 // endedRecords
	slotEntry    = 2 // a Record, which replaces any earlier one of its slot
	claimEntry   = 3 // a claimRecord, for one claim or several
	jobsEntry    = 4 // the jobs of some later messages, as bytes
	messageEntry = 5 // a packedMessage
	noteEntry    = 6 // a claimNote, from cluster version 6 on
	savesEntry   = 7 // many notes that have a save, as bytes, from cluster version 7 on
)

// A pack ends with the entry that takes it to packBytes.
var packBytes = threshold.Of(128<<10, 256)

// packs describes what the store holds.
type packs struct {
	count uint64
	// weight is the sum over every slot record, claim and message in them.
	weight int
}

// packWriter runs off the loop.
type packWriter struct {
	*packs
	put  base.PutFunc
	pack []byte
}

func (p *packs) write(b *batch, put base.PutFunc) {
	b.sort()
	w, earlier := packWriter{packs: p, put: put}, p.count
	switch {
	case b.whole:
		*p = packs{}
	case len(b.ended.Slots)+len(b.ended.Claims) > 0:
		w.add(endedEntry, &b.ended, 0)
	}
	for _, record := range b.slots {
		w.add(slotEntry, record, record.Weight())
	}
	w.addClaims(b.claims, b.packsSaves)
	for _, changed := range b.notes {
		if !b.packsSaves || !changed.hasSave() {
			w.add(noteEntry, &claimNote{changed.claim.Secret(), *changed.note}, noteWeight)
		}
	}
	if b.packsSaves {
		w.addSaves(b.claims)
		w.addSaves(b.notes)
	}
	w.addMessages(b.messages)
	w.endPack()
	for number := p.count; number < earlier; number++ {
		put(base.NumberedKey(packPrefix, number), nil)
	}
}

// addClaims gives the neighbours of a run one entry. It can leave out the notes that have a save.
func (w *packWriter) addClaims(claims []capturedClaim, packsSaves bool) {
	var record claimRecord
	at := func(i int) capturedClaim {
		c := claims[i]
		if packsSaves && c.hasSave() {
			c.note = nil
		}
		return c
	}
	for len(claims) > 0 {
		count, weight, tuples := 0, 0, record.Tuple[:0]
		for ; count == 0 || count < len(claims) && at(count).follows(at(count-1)) && weight < packBytes; count++ {
			tuples, weight = append(tuples, claims[count].claim.Tuple...), weight+claims[count].claim.weight()
		}
		record = at(0).record()
		record.Tuple, record.More, record.Client, record.Stamp = tuples, count-1, claims[0].claim.client, claims[0].claim.run.stamp
		claims = claims[count:]
		w.add(claimEntry, &record, weight)
	}
}

// addMessages stores the jobs of one finish once, however many messages it posted.
func (w *packWriter) addMessages(messages []base.NumberedMessage) {
	type identity struct {
		start *byte
		size  int
	}
	stored := map[identity]int{} // how many jobs entries came before each
	for i := range messages {
		message := &messages[i]
		packed := packedMessage{Message: message.Message, Position: message.Position, Bags: message.Bags}
		if len(message.Jobs) > 0 {
			jobs := identity{&message.Jobs[0], len(message.Jobs)}
			if _, known := stored[jobs]; !known {
				stored[jobs] = len(stored)
				w.pack = msgp.AppendBytes(append(w.pack, jobsEntry), message.Jobs)
			}
			packed.JobsBack = len(stored) - stored[jobs]
		}
		w.add(messageEntry, &packed, message.Weight())
	}
}

func (w *packWriter) add(kind byte, entry msgp.Marshaler, weight int) {
	w.pack = wire.Append(append(w.pack, kind), entry)
	w.endEntry(weight)
}

func (w *packWriter) endEntry(weight int) {
	w.weight += weight
	if len(w.pack) >= packBytes {
		w.endPack()
	}
}

func (w *packWriter) endPack() {
	if len(w.pack) > 0 {
		w.put(base.NumberedKey(packPrefix, w.count), bytes.Clone(w.pack))
		w.count, w.pack = w.count+1, w.pack[:0]
	}
}

// packReader loads packs into a machine.
type packReader struct {
	*Machine
	rest []byte
	jobs [][]byte
}

func (m *Machine) loadPacks() {
	c, r := &m.changes, packReader{Machine: m}
	c.packs = &packs{}
	m.store.Records(base.NoSpace, packPrefix, func(_ string, pack []byte) {
		c.packs.count++
		for r.rest = pack; len(r.rest) > 0; {
			c.packs.weight += r.loadEntry()
		}
	})
}

// loadEntry returns the entry's weight. Whatever it replaces or ends is counted as obsolete.
func (r *packReader) loadEntry() (weight int) {
	kind := r.rest[0]
	r.rest = r.rest[1:]
	switch kind {
	case endedEntry:
		var ended endedRecords
		r.decode(&ended)
		for _, id := range ended.Slots {
			r.Requests.UnloadSlot(id)
		}
		for _, secret := range ended.Claims {
			r.unloadClaim(secret)
		}
		return 0
	case slotEntry:
		record := &requests.Record{}
		r.decode(record)
		r.Requests.LoadSlot(record)
		return record.Weight()
	case claimEntry:
		var record claimRecord
		r.decode(&record)
		return r.loadClaims(&record)
	case noteEntry:
		var changed claimNote
		r.decode(&changed)
		r.claims.setNote(r.claims.get(changed.Secret), changed.Note)
		r.changes.obsoleteBytes += noteWeight
		return noteWeight
	case savesEntry:
		return r.loadSaves()
	case jobsEntry:
		jobs, rest, err := msgp.ReadBytesZC(r.rest)
		base.MustDecode(err)
		r.jobs, r.rest = append(r.jobs, slices.Clip(jobs)), rest
		return 0
	case messageEntry:
		return r.loadPackedMessage()
	default:
		panic("machine: a pack holds an entry of an unknown kind")
	}
}

func (r *packReader) decode(entry msgp.Unmarshaler) {
	rest, err := entry.UnmarshalMsg(r.rest)
	base.MustDecode(err)
	r.rest = rest
}

func (r *packReader) unloadClaim(secret uint64) {
	if claim := r.claims.get(secret); claim != nil {
		r.claims.remove(claim)
		r.changes.obsoleteBytes += claim.weight()
	}
}

func (r *packReader) loadPackedMessage() (weight int) {
	var packed packedMessage
	r.decode(&packed)
	posted := base.Posted{Message: packed.Message, Bags: packed.Bags}
	if packed.JobsBack > 0 {
		posted.Jobs = r.jobs[len(r.jobs)-packed.JobsBack]
	}
	if delivered, _ := r.Outboxes.Positions(posted.Message.Shard); packed.Position > delivered {
		r.Outboxes.LoadMessage(posted)
	} else {
		r.changes.obsoleteBytes += posted.Weight()
	}
	return posted.Weight()
}
