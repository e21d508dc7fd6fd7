package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/command"
	"github.com/shardline/shardline/internal/store"
	"github.com/shardline/shardline/internal/tuple"
	"github.com/shardline/shardline/internal/wire"
)

// A mark says that no match of a pattern has been stored since its place in the log. Every
// replica keeps it, so a new leader can confirm a probe that the old one began.
//
// Marks are not part of the shard's state. They are never saved, replicas may differ in which
// they have, and losing one only makes a probe start again. So they can be bounded freely.
const (
	maxMarks         = 1024
	markPatternBytes = 1 << 10
	markMillis       = 10_000
	// markBudget is how many tuples a mark may be compared with.
	markBudget = 4096
)

type mark struct {
	token, space, stamp uint64
	area                wire.Area
	pattern             *tuple.Pattern
	budget              int
}

// Marked reports whether the mark with this token still stands.
func (m *Machine) Marked(token uint64) bool {
	return slices.ContainsFunc(m.marks, func(k *mark) bool { return k.token == token })
}

func (m *Machine) addMark(c *command.Command) {
	for len(m.marks) >= maxMarks || len(m.marks) > 0 && m.marks[0].stamp+markMillis < m.stamp {
		m.marks[0], m.marks = nil, m.marks[1:]
	}
	if len(c.Pattern) <= markPatternBytes {
		m.marks = append(m.marks, &mark{c.Token, c.Space, m.stamp, c.Area, tuple.MustParsePattern(slices.Clone(c.Pattern)), markBudget})
	}
}

// eraseMarks drops the marks that new tuples match, and those that are spent.
func (m *Machine) eraseMarks(bag store.BagKey, batch []byte) {
	signature := bag.Signature()
	m.marks = slices.DeleteFunc(m.marks, func(k *mark) bool {
		if k.budget--; k.space == bag.Space() && k.area == bag.Area() && k.pattern.Admits(signature) {
			for rest := batch; len(rest) > 0 && k.budget > 0; k.budget-- {
				if k.pattern.Matches(rest) {
					return true
				}
				_, rest = tuple.Cut(rest)
			}
		}
		return k.budget <= 0 || k.stamp+markMillis < m.stamp
	})
}
