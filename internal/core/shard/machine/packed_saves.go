package machine

import (
	"bytes"
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every save changes its claim's note, so a checkpoint may have a million notes that differ only in a few numbers.
// From cluster version 7 on, they share a savesEntry. docs/internals/formats.md has its layout.

// packedSaveWeight is about the size of a note there.
const packedSaveWeight = 32

// saveNumbers are the secret of a claim, and the fields of its save that seldom equal its neighbour's.
type saveNumbers [8]uint64

func numbersOf(secret uint64, s *wire.Saved) saveNumbers {
	return saveNumbers{secret, s.ID, s.Record, s.Number, s.Size, s.RanMillis, s.Stamp, s.Serial}
}

func (n *saveNumbers) copyTo(s *wire.Saved) {
	s.ID, s.Record, s.Number, s.Size, s.RanMillis, s.Stamp, s.Serial = n[1], n[2], n[3], n[4], n[5], n[6], n[7]
}

// savePacker makes one savesEntry after another.
type savePacker struct {
	entry  []byte
	weight int
	// last and lastRest are of the entry's last note.
	last           saveNumbers
	lastRest, rest []byte
	// note and saved are scratch space.
	note  wire.Note
	saved wire.Saved
}

func (p *savePacker) add(secret uint64, note *wire.Note) {
	p.note, p.saved = *note, *note.Saved
	p.note.Saved, p.saved.Sum = &p.saved, 0
	new(saveNumbers).copyTo(&p.saved)
	if p.rest = wire.Append(p.rest[:0], &p.note); bytes.Equal(p.rest, p.lastRest) {
		p.entry = msgp.AppendNil(p.entry)
	} else {
		p.entry, p.rest, p.lastRest = append(p.entry, p.rest...), p.lastRest, p.rest
	}
	numbers := numbersOf(secret, note.Saved)
	for i, number := range numbers {
		p.entry = binary.AppendVarint(p.entry, int64(number-p.last[i]))
	}
	p.entry, p.last = binary.BigEndian.AppendUint32(p.entry, note.Saved.Sum), numbers
	p.weight += packedSaveWeight
}

// addSaves adds the notes that have a save.
func (w *packWriter) addSaves(claims []capturedClaim) {
	var p savePacker
	for i, c := range claims {
		if c.hasSave() {
			p.add(c.claim.Secret(), c.note)
		}
		if len(p.entry) > 0 && (i == len(claims)-1 || len(w.pack)+len(p.entry) >= packBytes) {
			w.pack = msgp.AppendBytes(append(w.pack, savesEntry), p.entry)
			w.endEntry(p.weight)
			p = savePacker{entry: p.entry[:0]}
		}
	}
}

func (r *packReader) loadSaves() (weight int) {
	entry, rest, err := msgp.ReadBytesZC(r.rest)
	base.MustDecode(err)
	r.rest = rest
	var note wire.Note
	for numbers := (saveNumbers{}); len(entry) > 0; weight += packedSaveWeight {
		if msgp.IsNil(entry) {
			entry = entry[1:]
		} else {
			note = wire.Note{}
			entry, err = note.UnmarshalMsg(entry)
			base.MustDecode(err)
		}
		for i := range numbers {
			step, size := binary.Varint(entry)
			numbers[i], entry = numbers[i]+uint64(step), entry[size:]
		}
		own := withNewSave(&note)
		*own.Saved = *note.Saved
		numbers.copyTo(own.Saved)
		own.Saved.Sum, entry = binary.BigEndian.Uint32(entry), entry[4:]
		r.claims.keepNote(r.claims.get(numbers[0]), own)
	}
	r.changes.obsoleteBytes += weight
	return weight
}
