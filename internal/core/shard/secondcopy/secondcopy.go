// Package secondcopy is what a shard's replicas know of the jobs that may run twice at once: which claims belong to one
// job, and how long such jobs have taken. machine/second_copies.go has the rules, and models/saves.pml checks them.
package secondcopy

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false

//msgp:ignore Table

// These begin the keys of the package's records, which belong to no space.
const noSpace, pairPrefix, recordPrefix = 0, "Cp", "Cl"

// A shard has at most mostRecords, for bags whose keys have at most mostKeyBytes.
const mostRecords, mostKeyBytes = 256, 512

// Pair is a claimed job that has had a second copy.
type Pair struct {
	// Holder is the secret of the claim that stands for the job. Copy is that of its latest copy, or 0 if that has ended.
	Holder uint64 `msg:"h"`
	Copy   uint64 `msg:"c,omitempty"`
	// Earlier has the copies that further ones have set aside, oldest first. Saver is the one of them that made the job's last save, or 0.
	Earlier []uint64 `msg:"e,omitempty"`
	Saver   uint64   `msg:"v,omitempty"`
	// HasSaved is set once the latest copy has saved, so that the holder no longer descends from the job's save.
	// WasOvertaken is set if an earlier copy has done so.
	HasSaved     bool `msg:"s,omitempty"`
	WasOvertaken bool `msg:"o,omitempty"`
	// HasFailed is set if a copy has failed beside this holder since the last save.
	HasFailed bool `msg:"x,omitempty"`
	// KeptBefore is how many values the job's saves had kept when the holder last descended from them.
	KeptBefore uint32 `msg:"k,omitempty"`
	// These are those of the copy's command.
	Yields   bool `msg:"y,omitempty"`
	IsProven bool `msg:"f,omitempty"`
	// Ended counts the copies that have ended. Copier is the client of the last, and EndedAt the stamp of its end.
	Ended   uint32 `msg:"n,omitempty"`
	Copier  uint64 `msg:"w,omitempty"`
	EndedAt uint64 `msg:"z,omitempty"`
	// Replaced counts the copies that further ones have set aside or replaced. Before version 7, Ended does.
	Replaced uint32 `msg:"r,omitempty"`
	// IsOutOfTries is set once a holder has failed the job's last try before version 7. The job is parked when its last claim ends.
	IsOutOfTries bool `msg:"p,omitempty"`
}

// IsOvertaken reports whether the holder no longer descends from the job's save.
func (p Pair) IsOvertaken() bool { return p.HasSaved || p.WasOvertaken }

// Copies returns the secrets of all the job's copies, oldest first.
func (p Pair) Copies() []uint64 {
	if p.Copy == 0 {
		return p.Earlier
	}
	return append(slices.Clip(p.Earlier), p.Copy)
}

// MadeLastSave reports whether one of the job's copies has.
func (p Pair) MadeLastSave(secret uint64) bool {
	return secret == p.Saver || secret == p.Copy && p.HasSaved
}

// Drop takes a copy out of the pair.
func (p *Pair) Drop(secret uint64) {
	if secret == p.Copy {
		p.Copy, p.HasSaved = 0, false
		return
	}
	p.Earlier = slices.DeleteFunc(slices.Clone(p.Earlier), func(other uint64) bool { return other == secret })
	if secret == p.Saver {
		p.Saver = 0
	}
}

// SetAside makes room for a further copy.
func (p *Pair) SetAside() {
	if p.HasSaved {
		p.Saver, p.WasOvertaken = p.Copy, true
	}
	p.Earlier, p.Copy, p.HasSaved = p.Copies(), 0, false
}

// Table is one replica's.
type Table struct {
	store *store.Shard
	// pairs has each under the secrets of all its claims.
	pairs map[uint64]Pair
	// records has those of bags, and of families under keys that lack the first field. unsaved lists those that have changed or gone.
	records map[store.BagKey]*straggler.Record
	unsaved map[store.BagKey]bool
	// last has the records of the bag that was noted last, for as long as they are listed as unsaved. It is zero otherwise.
	last   notedBag
	breaks breaks
}

type notedBag struct {
	key         store.BagKey
	family, own *straggler.Record
}

// Load returns the table that a shard has saved.
func Load(s *store.Shard) *Table {
	t := &Table{store: s, pairs: map[uint64]Pair{}, records: map[store.BagKey]*straggler.Record{}, unsaved: map[store.BagKey]bool{}}
	s.Records(noSpace, pairPrefix, func(_ string, value []byte) {
		var pair Pair
		mustDecode(pair.UnmarshalMsg(value))
		t.list(pair)
	})
	s.Records(noSpace, recordPrefix, func(key string, value []byte) {
		record := new(straggler.Record)
		mustDecode(record.UnmarshalMsg(value))
		t.records[store.BagKey(key[len(recordPrefix):])] = record
	})
	t.loadBreaks()
	return t
}

func mustDecode(_ []byte, err error) {
	if err != nil {
		panic("secondcopy: " + err.Error())
	}
}

// Of returns the pair that a claim belongs to. If there is none, it has only that claim as its Holder.
func (t *Table) Of(secret uint64) Pair {
	if pair, ok := t.pairs[secret]; ok {
		return pair
	}
	return Pair{Holder: secret}
}

// Copies yields the secrets of all jobs' copies, in no fixed order.
func (t *Table) Copies() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for secret, pair := range t.pairs {
			if secret != pair.Holder && !yield(secret) {
				return
			}
		}
	}
}

// Put stores a pair in place of its holder's.
func (t *Table) Put(pair Pair) {
	t.unlistCopies(t.pairs[pair.Holder])
	t.list(pair)
	t.store.Put(noSpace, pairKey(pair.Holder), wire.Append(nil, &pair))
}

func (t *Table) list(pair Pair) {
	t.pairs[pair.Holder] = pair
	for _, secret := range pair.Copies() {
		t.pairs[secret] = pair
	}
}

func (t *Table) unlistCopies(pair Pair) {
	for _, secret := range pair.Copies() {
		delete(t.pairs, secret)
	}
}

// Delete forgets a holder's pair, if it has one.
func (t *Table) Delete(holder uint64) {
	if pair, ok := t.pairs[holder]; ok {
		delete(t.pairs, holder)
		t.unlistCopies(pair)
		t.store.Delete(noSpace, pairKey(holder))
	}
}

func pairKey(holder uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(pairPrefix), holder))
}

// A family is the bags of a space that have the same types. Jobs that begin with an ID each have a
// bag of their own, so only their family's record can say how long they take.
func familyOf(bag store.BagKey) store.BagKey {
	return store.NewBagKey(bag.Space(), wire.Waiting, bag.Signature().Shape())
}

// Note calls change with the records of a bag and of its family. In a full table, only a bag that is known to have many jobs gets one.
func (t *Table) Note(bag store.BagKey, hasMany bool, change func(*straggler.Record)) {
	if t.last.key == bag {
		change(t.last.family)
		change(t.last.own)
		return
	}
	family := familyOf(bag)
	t.note(family, true, change)
	if len(bag) > mostKeyBytes {
		return
	}
	t.note(bag.Plain(), hasMany, change)
	if last := (notedBag{bag, t.records[family], t.records[bag.Plain()]}); last.family != nil && last.own != nil {
		t.last = last
	}
}

func (t *Table) note(key store.BagKey, displaces bool, change func(*straggler.Record)) {
	if t.records[key] == nil {
		if len(t.records) >= mostRecords {
			if !displaces {
				return
			}
			t.dropSmallest()
		}
		t.records[key] = new(straggler.Record)
	}
	change(t.records[key])
	t.unsaved[key] = true
}

// dropSmallest drops the quarter of the records that have seen the fewest jobs and saves.
func (t *Table) dropSmallest() {
	keys := slices.SortedFunc(maps.Keys(t.records), func(a, b store.BagKey) int {
		return cmp.Or(cmp.Compare(t.records[a].GapCount, t.records[b].GapCount), cmp.Compare(a, b))
	})
	for _, key := range keys[:len(keys)/4] {
		t.drop(key)
	}
}

func (t *Table) drop(key store.BagKey) {
	delete(t.records, key)
	t.unsaved[key], t.last = true, notedBag{}
}

// Records returns those that describe a pattern's jobs, in no fixed order.
func (t *Table) Records(space uint64, pattern *tuple.Pattern) (records []*straggler.Record) {
	for key, record := range t.records {
		signature := key.Signature()
		switch isFamily := len(signature.First()) == 0; {
		case key.Space() != space || isFamily != pattern.Fields[0].Wild:
		case isFamily && pattern.AdmitsShape(signature), !isFamily && pattern.Admits(signature):
			records = append(records, record)
		}
	}
	return records
}

// DropSpace forgets a space's records. Its pairs go with their claims.
func (t *Table) DropSpace(space uint64) {
	for key := range t.records {
		if key.Space() == space {
			t.drop(key)
		}
	}
}

// Save puts the records that have changed into the store.
func (t *Table) Save() {
	for _, key := range slices.Sorted(maps.Keys(t.unsaved)) {
		if record := t.records[key]; record != nil {
			t.store.Put(noSpace, recordPrefix+string(key), wire.Append(nil, record))
		} else {
			t.store.Delete(noSpace, recordPrefix+string(key))
		}
	}
	clear(t.unsaved)
	t.last = notedBag{}
}
