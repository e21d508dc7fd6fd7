package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// coldMark, a MessagePack true, comes before the stamp of an entry that may need the disk.
// It changes no outcome, and spares replicas looking through the other entries.
const coldMark = 0xc3

// MarkCold asks every replica to Fetch for an entry before applying it.
func MarkCold(entry []byte) []byte {
	if isCold(entry) {
		return entry
	}
	return slices.Insert(entry, 0, coldMark)
}

func isCold(entry []byte) bool { return entry[0] == coldMark }

// Fetch reports whether applying these entries now would hold the loop for the disk. If so, it
// reads ahead off the loop, and then calls ready.
func (m *Machine) Fetch(entries [][]byte, ready func()) bool {
	if !slices.ContainsFunc(entries, isCold) {
		return false
	}
	needs := m.store.Needs()
	var c command.Command
	for _, entry := range entries {
		for _, rest := splitEntry(entry); isCold(entry) && len(rest) > 0; {
			rest = decodeOver(&c, rest)
			m.addNeeds(&needs, &c)
		}
	}
	return needs.Fetch(ready)
}

func (m *Machine) addNeeds(needs *store.Needs, c *command.Command) {
	switch {
	case c.Kind == command.Advance:
		needs.Record(c.Space, homePrefix+c.Name)
	case c.Name != "":
		needs.Record(c.Space, namePrefix+c.Name)
	}
	if c.Kind == command.Out && m.store.HasColdBags(c.Space) {
		for _, run := range c.Parcels[0].Runs {
			needs.Bag(m.BagOf(c.Space, c.Area, run.Tuples))
		}
	}
	for _, seen := range c.Sightings {
		if seen.First != 0 {
			needs.Tuples(m.target(seen.Space, seen.Pattern).bag, seen.First, seen.First+1)
		}
	}
	if c.Pick == nil {
		return
	}
	var bag store.BagKey
	if c.Kind == command.Update {
		bag = m.target(c.Space, c.Parcels[0].Updates[0].Pattern).bag
	} else {
		bag = m.bag(c.Space, c.Area, c.Pick.Signature)
	}
	for _, span := range c.Pick.Spans {
		needs.Tuples(bag, span.First, span.End)
	}
}
