package store

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"slices"

	"github.com/shardline/shardline/internal/core/env"
)

// Salvage makes a new store in o.Dir with every group that can be read whole from the damaged store
// in from, and returns those groups. It blocks, and changes no data in from. It leaves a group out
// only for damage. After any other failure it may be tried again.
//
// Groups share tables, and Pebble can neither compact a table that it cannot read nor cut the bad
// part out of it. So the new store starts with links to the sound tables. That loses what the bad
// ones set and revives what they deleted, so each group is then compared with its original, and the
// differences are written. It takes no more room than the bad tables do, however large the store is.
func Salvage(e env.Env, from string, o Options) (saved []uint32, err error) {
	fs, t, log := e.Disk(), newTuning(cmp.Or(o.MemoryBytes, DefaultMemoryBytes)), cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	if err := fs.RemoveAll(o.Dir); err != nil {
		return nil, err
	}
	source := newDisk(fs, from, t, log)
	source.removeBallast()
	source.options.ReadOnly, source.options.DisableConsistencyCheck, source.options.DisableTableStats = true, true, true
	if err := source.openPebble(from); err != nil {
		return nil, unlessDamage(err)
	}
	defer func() { _ = source.close() }() // Nothing was written to it.
	if err := source.linkSoundTables(o.Dir); err != nil {
		return nil, err
	}
	target := newDisk(fs, o.Dir, t, log)
	target.options.DisableAutomaticCompactions = true
	if err := target.openForWriting(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.err(), target.close()) }()
	return (&salvage{source: source, target: target, tuning: &t}).run()
}

func unlessDamage(err error) error {
	if err == nil || errors.Is(classify(err), ErrDamaged) {
		return nil
	}
	return err
}

type salvage struct {
	source, target *disk
	tuning         *tuning
}

func (s *salvage) run() (saved []uint32, err error) {
	groups, err := s.source.newView().groups()
	if err = unlessDamage(err); err != nil {
		return nil, err
	}
	var kept [][]byte
	for _, group := range groups {
		switch prefixes, err := s.mendGroup(group); {
		case err == nil:
			saved, kept = append(saved, group), append(kept, prefixes...)
		case !errors.Is(err, ErrDamaged):
			return nil, err
		}
	}
	return saved, s.deleteAllBut(kept)
}

// mendGroup gives the target what a snapshot of the source's group would hold, and returns the prefixes of those keys.
func (s *salvage) mendGroup(group uint32) (prefixes [][]byte, err error) {
	source, target := s.source.newView(), s.target.newView()
	defer source.close()
	defer target.close()
	prefixes = [][]byte{groupKey(kindShard, group)}
	record, _, err := source.get(prefixes[0])
	if err != nil {
		return nil, classify(err)
	}
	shard, err := decodeShard(nil, group, record)
	if err != nil {
		return nil, err
	}
	for _, k := range snapshotKinds {
		prefixes = append(prefixes, shard.home.key(k))
	}
	w := s.target.newTables(s.tuning)
	for _, prefix := range prefixes {
		if err := writeDifferences(w, source, target, prefix); err != nil {
			w.discard()
			return nil, classify(err)
		}
	}
	return prefixes, w.ingest()
}

// writeDifferences writes the edits that make target equal to source under a prefix.
func writeDifferences(w *tables, source, target *view, prefix []byte) error {
	add := func(ed edit) {
		w.cutIfWide(ed.key)
		w.add(ed)
	}
	end, present := prefixEnd(prefix), target.ranges
	present.SetBounds(prefix, end)
	more := present.SeekGE(prefix)
	deleteBefore := func(key []byte) {
		if more && bytes.Compare(present.Key(), key) < 0 {
			add(edit{key: bytes.Clone(present.Key()), end: bytes.Clone(key)})
			more = present.SeekGE(key)
		}
	}
	err := source.scanStored(prefix, end, func(key, value []byte) bool {
		deleteBefore(key)
		isThere := more && bytes.Equal(present.Key(), key)
		if !isThere || !bytes.Equal(present.Value(), value) {
			add(edit{key: key, value: append([]byte{}, value...)}) // A nil value would delete the key.
		}
		if isThere {
			more = present.Next()
		}
		return true
	})
	deleteBefore(end)
	return cmp.Or(err, present.Error())
}

// deleteAllBut removes the damaged groups, and the indexes and earlier generations of the others.
func (s *salvage) deleteAllBut(prefixes [][]byte) error {
	target, w := s.target.newView(), s.target.newTables(s.tuning)
	defer target.close()
	slices.SortFunc(prefixes, bytes.Compare)
	start := []byte{0}
	for _, prefix := range append(prefixes, []byte{byte(kindBulk + 1)}) {
		err := target.scanStored(start, prefix, func(first, _ []byte) bool {
			w.cutIfWide(first)
			w.add(edit{key: bytes.Clone(first), end: prefix})
			return false
		})
		if err != nil {
			w.discard()
			return err
		}
		start = prefixEnd(prefix)
	}
	return w.ingest()
}
