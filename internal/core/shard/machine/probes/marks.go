package probes

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A mark says that no match of a pattern has been stored since its place in the log. Every
// replica keeps it, so a new leader can confirm a probe that the old one began. All probes of
// a pattern share one, because they come just when leaders move and nodes have least to spare.
//
// Checkpoints hold the marks, so that a replica that starts from a snapshot can confirm them
// too. Even so, replicas may differ in which they have, and losing one only makes a probe start
// again. So they can be bounded freely.
const (
	maxMarks         = 128
	markPatternBytes = 1 << 10
	markMillis       = 10_000
	// markBudget is how many tuples a mark may be compared with.
	markBudget = 4096
)

// State is what a replica knows about recent inserts.
type State struct {
	wiring

	marks  []mark // oldest first
	recent recentInserts
}

// Inserted sees every tuple that appears.
func (st *State) Inserted(bag store.BagKey, batch []byte) {
	if len(st.marks) > 0 {
		st.eraseMarks(bag, batch)
	}
	st.recent.note(bag, batch)
}

type mark struct {
	// former is the token before the last renewal, or else token.
	token, former uint64
	space, stamp  uint64
	area          wire.Area
	pattern       *tuple.Pattern
	budget        int
}

// Marked returns the pattern of the mark with this token, or nil if that no longer stands.
func (st *State) Marked(token uint64) *tuple.Pattern {
	if i := slices.IndexFunc(st.marks, func(k mark) bool { return k.token == token || k.former == token }); i >= 0 {
		return st.marks[i].pattern
	}
	return nil
}

// MarkOf returns the token of the mark on c's pattern, or zero, and whether it will last a
// while beyond the stamp now.
func (st *State) MarkOf(c *command.Query, now uint64) (token uint64, lasts bool) {
	if i := st.findMark(c); i >= 0 {
		return st.marks[i].token, now < st.marks[i].stamp+markMillis/2
	}
	return 0, false
}

func (st *State) findMark(c *command.Query) int {
	return slices.IndexFunc(st.marks, func(k mark) bool {
		return k.space == c.Space && k.area == c.Area && bytes.Equal(k.pattern.Encoded, c.Pattern)
	})
}

// AddMark renews a mark that stands, unless it is new. A renewal changes the token, because
// a replica that has lost the mark knows only the renewal's.
func (st *State) AddMark(c *command.Mark) {
	if len(c.Pattern) > markPatternBytes {
		return
	}
	k := mark{token: c.Token, former: c.Token, space: c.Space, stamp: st.Stamp, area: c.Area, budget: markBudget}
	switch i := st.findMark(&c.Query); {
	case i < 0:
		k.pattern = tuple.MustParsePattern(slices.Clone(c.Pattern))
	case st.Stamp < st.marks[i].stamp+markMillis/4:
		return
	default:
		k.pattern, k.former = st.marks[i].pattern, st.marks[i].token
		st.marks = slices.Delete(st.marks, i, i+1)
	}
	if len(st.marks) == maxMarks {
		st.marks = slices.Delete(st.marks, 0, 1)
	}
	st.marks = append(st.marks, k)
}

// Save returns the marks that still stand, for the ledger record.
func (st *State) Save() (records []MarkRecord) {
	for _, k := range st.marks {
		if k.stamp+markMillis >= st.Stamp {
			records = append(records, MarkRecord{k.token, k.former, k.space, k.stamp, uint8(k.area), k.pattern.Encoded, k.budget})
		}
	}
	return records
}

// Load restores what Save returned.
func (st *State) Load(records []MarkRecord) {
	for _, r := range records {
		st.marks = append(st.marks, mark{r.Token, r.Former, r.Space, r.Stamp, wire.Area(r.Area), tuple.MustParsePattern(r.Pattern), r.Budget})
	}
}

// eraseMarks drops the marks that new tuples match, and those that are spent. A delayed
// tuple erases the marks of any area, since a wait must not miss it.
func (st *State) eraseMarks(bag store.BagKey, batch []byte) {
	space, area, signature := bag.Space(), bag.Area(), bag.Signature()
	for i := range st.marks {
		if k := &st.marks[i]; k.space == space && (k.area.Whole() == area || area == wire.Delayed) && k.pattern.Admits(signature) {
			for rest := tuple.Rows(batch); len(rest) > 0 && k.budget > 0; k.budget-- {
				if k.pattern.Matches(rest) {
					k.budget = 0
				}
				_, rest = tuple.Cut(rest)
			}
		}
	}
	st.marks = slices.DeleteFunc(st.marks, func(k mark) bool { return k.budget <= 0 || k.stamp+markMillis < st.Stamp })
}
