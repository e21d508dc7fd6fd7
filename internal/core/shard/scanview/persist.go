package scanview

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A view only grows, so each checkpoint adds parts to it and rewrites none. A part's
// key is keyPrefix, the view's serial and the part's index, among the records of no space.

const noSpace, keyPrefix = 0, "v"

// partBytes is the size past which the next tail or run starts another part.
var partBytes = threshold.Of(128<<10, 64)

// savedParts says what the store has of one view.
type savedParts struct {
	serial, count uint64
	// next is what the next checkpoint adds.
	next part
}

func partKey(serial, index uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(keyPrefix), serial), index))
}

// Load returns the views of a shard's last checkpoint.
func Load(from *store.Shard, copyMatch CopyMatch) *Set {
	s := &Set{store: from, copyMatch: copyMatch, account: new(atomic.Int64), byName: map[command.ViewName]*View{}, byFiling: map[store.BagKey][]*View{}}
	var v *View
	from.Records(noSpace, keyPrefix, func(key string, value []byte) {
		var p part
		if _, err := p.UnmarshalMsg(value); err != nil {
			panic("scanview: " + err.Error()) // The bytes have passed their checksum.
		}
		if o := p.Opening; o != nil {
			v = &View{Name: o.Name, Replacements: o.Replacements, IsLogged: true, Tails: Tails{Horizon: o.Horizon}}
			s.add(v, binary.BigEndian.Uint64([]byte(key[len(keyPrefix):])))
		}
		v.saved.count++
		for _, tail := range p.Tails {
			v.noteTail(store.BagKey(tail.Bag), tail.Tail)
		}
		for _, run := range p.Runs {
			v.keep(&Run{store.BagKey(run.Bag), run.First, command.Outcome{Count: run.Count, Tuples: run.Tuples, Notes: run.Notes}})
		}
	})
	return s
}

// Save has the next checkpoint store what has changed. That is encoded off the loop.
func (s *Set) Save() {
	for _, gone := range s.obsolete {
		s.store.PutLater(noSpace, func(put func(string, []byte)) {
			for index := range gone.count {
				put(partKey(gone.serial, index), nil)
			}
		})
	}
	s.obsolete = nil
	for _, v := range s.All() {
		if v.IsLogged {
			v.save()
		}
	}
}

func (v *View) save() {
	rest := v.saved.next
	if v.saved.next = (part{}); v.saved.count == 0 {
		rest.Opening = &opening{v.Name, v.Replacements, v.Tails.Horizon}
	}
	for ; rest.Opening != nil || len(rest.Tails)+len(rest.Runs) > 0; v.saved.count++ {
		key, p := partKey(v.saved.serial, v.saved.count), part{rest.Opening, cutPart(&rest.Tails), cutPart(&rest.Runs)}
		rest.Opening = nil
		v.set.store.PutLater(noSpace, func(put func(string, []byte)) { put(key, wire.Append(nil, &p)) })
	}
}

// cutPart removes and returns the first records, of about partBytes.
func cutPart[R any, P interface {
	*R
	Msgsize() int
}](records *[]R) (first []R) {
	count := 0
	for size := 0; count < len(*records) && size < partBytes; count++ {
		size += P(&(*records)[count]).Msgsize()
	}
	first, *records = (*records)[:count], (*records)[count:]
	return first
}
