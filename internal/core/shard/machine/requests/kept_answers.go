package requests

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A named take's record keeps its tuples until it is acknowledged. From version 5 on the ledger adds up their sizes, so that a quota can bound them.
// It does the same for named claims and updates, but leaves out small answers, whose callers thus need acknowledge nothing.

// KeptBytes is the size of the tuples that a space's named requests keep on this shard.
func (st *State) KeptBytes(space uint64) int64 { return int64(st.kept[space]) }

func (st *State) countKept(c command.Command, outcome *command.Outcome) {
	if take, isTake := c.(*command.Take); isTake && take.Name != "" && take.Lease == nil && len(outcome.Tuples) > 0 && st.Version() >= wire.Version5 {
		st.kept[take.Space] += keptBytesOf(outcome)
	}
}

// countCopy is for the outcome of a claim or an update, before it is recorded.
func (st *State) countCopy(c *command.Request, outcome *command.Outcome) {
	if c.Name == "" || len(outcome.Tuples) == 0 || outcome.IsCopy || st.Version() < wire.Version5 {
		return
	}
	outcome.IsCopy = true
	if bytes := keptBytesOf(outcome); bytes > 0 {
		st.kept[c.Space] += bytes
	}
}

func keptBytesOf(outcome *command.Outcome) uint64 {
	if outcome.IsCopy {
		return uint64(max(0, outcome.RowBytes()-limits.UncountedCopyBytes))
	}
	return uint64(outcome.RowBytes())
}

// leadsToCopy reports whether a record is one that command.AnyCopy may see.
func (st *State) leadsToCopy(prefix string, outcome *command.Outcome) bool {
	return st.Version() >= wire.Version5 && (prefix == HomePrefix || outcome.IsCopy || outcome.Status == command.Missed)
}

// uncountKept may get a take from before version 5, which was never counted.
func (st *State) uncountKept(space uint64, outcome *command.Outcome) {
	if bytes := keptBytesOf(outcome); bytes < st.kept[space] {
		st.kept[space] -= bytes
	} else {
		delete(st.kept, space)
	}
}

func (st *State) keptCounters() (counters []base.SpaceCounter) {
	for _, space := range slices.Sorted(maps.Keys(st.kept)) {
		counters = append(counters, base.SpaceCounter{Space: space, Value: st.kept[space]})
	}
	return counters
}

func (st *State) loadKept(counters []base.SpaceCounter) {
	st.kept = map[uint64]uint64{}
	for _, counter := range counters {
		st.kept[counter.Space] = counter.Value
	}
}

// NameKey is the key of a named request's record.
func NameKey(name string) string { return NamePrefix + name }

// TuplesOfName returns the mixed batch that such a record keeps. The record may be nil.
func TuplesOfName(record []byte) []byte {
	var named namedRecord
	if record != nil {
		base.Decode(record, &named)
	}
	return named.Outcome.Tuples
}
