package scanview

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Set is the views of one replica.
type Set struct {
	store     *store.Shard
	copyMatch CopyMatch
	// account has the views' memory added to it, off the loop too.
	account *atomic.Int64

	byName   map[command.ViewName]*View
	byFiling map[store.BagKey][]*View
	// lastSerial numbers the views in the order of their opening.
	lastSerial uint64
	// obsolete are the saved parts of the views that have been dropped since the last checkpoint.
	obsolete []savedParts
}

// CopyMatch adds a tuple, and any note on it, to a page.
type CopyMatch func(bag store.BagKey, seq uint64, match []byte, page *command.Outcome)

// ChargeTo moves the views' memory, now and later, to an account that several sets may share.
func (s *Set) ChargeTo(account *atomic.Int64) {
	for _, v := range s.byName {
		s.account.Add(-int64(v.bytes))
		account.Add(int64(v.bytes))
	}
	s.account = account
}

// Get returns an open view, or nil.
func (s *Set) Get(name command.ViewName) *View { return s.byName[name] }

// All returns the views in the order of their opening.
func (s *Set) All() []*View {
	return slices.SortedFunc(maps.Values(s.byName), func(a, b *View) int { return cmp.Compare(a.saved.serial, b.saved.serial) })
}

// Open begins a view at this instant, unless it is open.
func (s *Set) Open(name command.ViewName, replacements uint64, isLogged bool) {
	if s.byName[name] == nil {
		s.add(&View{Name: name, Replacements: replacements, IsLogged: isLogged, Tails: Tails{Horizon: s.store.Horizon()}}, s.lastSerial+1)
	}
}

func (s *Set) add(v *View, serial uint64) {
	v.set, v.Pattern, v.saved.serial = s, tuple.MustParsePattern([]byte(v.Name.Pattern)), serial
	filing := v.Filing()
	s.lastSerial, s.byName[v.Name], s.byFiling[filing] = serial, v, append(s.byFiling[filing], v)
	v.charge(EntryBytes + 2*len(v.Name.Pattern))
}

// Drop ends a view, if it is open.
func (s *Set) Drop(name command.ViewName) {
	v := s.byName[name]
	if v == nil {
		return
	}
	delete(s.byName, name)
	filing := v.Filing()
	if s.byFiling[filing] = slices.DeleteFunc(s.byFiling[filing], func(other *View) bool { return other == v }); len(s.byFiling[filing]) == 0 {
		delete(s.byFiling, filing)
	}
	v.charge(-v.bytes)
	v.set, v.kept, v.saved.next = nil, nil, part{}
	if v.saved.count > 0 {
		s.obsolete = append(s.obsolete, v.saved)
	}
}

// each visits the views that show a bag.
func (s *Set) each(bag store.BagKey, visit func(*View)) {
	if len(s.byFiling) == 0 {
		return
	}
	for _, filing := range [...]store.BagKey{bag.Plain(), ""} {
		for _, v := range s.byFiling[filing] {
			if v.admits(bag) {
				visit(v)
			}
		}
	}
}

// Inserted follows an insert of tuples that are numbered from first.
func (s *Set) Inserted(bag store.BagKey, first uint64) {
	s.each(bag, func(v *View) {
		if v.noteTail(bag, first) && v.IsLogged {
			v.saved.next.Tails = append(v.saved.next.Tails, tailRecord{string(bag), first})
		}
	})
}

// Replacing comes just before a span's tuples leave, if the same command stores them again.
func (s *Set) Replacing(bag store.BagKey, span command.Span) {
	s.each(bag, func(v *View) {
		for _, run := range v.copyMatches(bag, span) {
			if v.keep(run); v.IsLogged {
				v.saved.next.Runs = append(v.saved.next.Runs, runRecord{string(bag), run.First, run.Count, run.Tuples, run.Notes})
			}
		}
	})
}
