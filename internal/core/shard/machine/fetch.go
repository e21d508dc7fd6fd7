package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// MarkCold asks every replica to Fetch for an entry before applying it.
func MarkCold(entry []byte) []byte {
	if IsCold(entry) {
		return entry
	}
	return slices.Insert(entry, 0, base.ColdMark)
}

// IsCold reports whether an entry has that mark.
func IsCold(entry []byte) bool { return entry[0] == base.ColdMark }

// Fetch reports whether applying these entries now would hold the loop for the disk. If so, it
// reads ahead off the loop, and then calls ready.
func (m *Machine) Fetch(entries [][]byte, ready func()) bool {
	if !slices.ContainsFunc(entries, IsCold) {
		return false
	}
	needs := m.store.Needs()
	var c command.Logged
	for _, entry := range entries {
		for _, rest := base.SplitEntry(entry); IsCold(entry) && len(rest) > 0; {
			rest = m.decodeOver(&c, rest)
			m.addNeeds(&needs, &c)
		}
	}
	return needs.Fetch(ready)
}

func (m *Machine) addNeeds(needs *store.Needs, logged *command.Logged) {
	needName := func(r *command.Request) {
		if r != nil && r.Name != "" {
			needs.Record(r.Space, requests.NamePrefix+r.Name)
		}
	}
	var picked store.BagKey
	switch c := logged.Command.(type) {
	case *command.Advance:
		needs.Record(c.Space, requests.HomePrefix+c.Name)
		return
	case *command.Redirect:
		needs.Record(c.Space, requests.HomePrefix+c.Name)
	case *command.Try:
		needs.Record(c.Space, updates.TryKey(c))
	case *command.Trim:
		m.Caps.AddTrimNeeds(needs, c)
	case *command.Out:
		if m.store.HasColdBags(c.Space) {
			for _, run := range c.Parcel.Runs {
				needs.Bag(m.BagOf(c.Space, c.Area.At(run.Schedule.Priority), run.Tuples))
			}
		}
	case *command.Take:
		picked = m.Bag(c.Space, c.Area.At(logged.Pick.Priority), logged.Pick.Signature)
		for _, more := range logged.Pick.More {
			for _, span := range more.Spans {
				needs.Tuples(m.Bag(c.Space, c.Area.At(logged.Pick.Priority), more.Signature), span.First, span.End)
			}
		}
	case *command.Update:
		if logged.Pick != nil {
			picked = m.Target(c.Space, c.Update.Pattern).Bag.At(logged.Pick.Priority)
		}
	case *command.Settle:
		for i := range c.Requests {
			needName(&c.Requests[i].Request)
		}
		if logged.Pick != nil {
			picked = m.Bag(c.Space(), wire.Waiting.At(logged.Pick.Priority), logged.Pick.Signature)
		}
	}
	addValueNeeds(needs, logged.Command)
	needName(command.RequestOf(logged.Command))
	for _, seen := range logged.SearchHints {
		if seen.First != 0 {
			needs.Tuples(m.Target(seen.Space, seen.Pattern).Bag.At(seen.Priority), seen.First, seen.First+1)
		}
	}
	if logged.Pick != nil {
		for _, span := range logged.Pick.Spans {
			needs.Tuples(picked, span.First, span.End)
		}
	}
}
