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
	token, stamp uint64
	family       markFamily
	pattern      *tuple.Pattern
	budget       int
}

// markFamily is the marks whose patterns agree in arity and first field. first is the key
// of that field, or empty for a wildcard.
type markFamily struct {
	space uint64
	area  wire.Area
	arity int
	first string
}

// marks are indexed, because they are many just when leaders move and nodes are busiest.
type marks struct {
	byToken  map[uint64]*mark
	byFamily map[markFamily][]*mark
	// byAge may hold erased ones too.
	byAge []*mark
}

// Marked reports whether the mark with this token still stands.
func (m *Machine) Marked(token uint64) bool { return m.marks.byToken[token] != nil }

func (m *Machine) addMark(c *command.Command) {
	if len(c.Pattern) > markPatternBytes {
		return
	}
	ms, pattern := &m.marks, tuple.MustParsePattern(slices.Clone(c.Pattern))
	if ms.dropOld(m.stamp); len(ms.byAge) == 0 {
		ms.byToken, ms.byFamily = map[uint64]*mark{}, map[markFamily][]*mark{}
	}
	family := markFamily{c.Space, c.Area, len(pattern.Fields), string(tuple.AppendBoundKey(nil, pattern.Fields, pattern.Bound&1))}
	k := &mark{c.Token, m.stamp, family, pattern, markBudget}
	ms.byToken[k.token], ms.byFamily[family], ms.byAge = k, append(ms.byFamily[family], k), append(ms.byAge, k)
}

// dropOld leaves room for one more mark.
func (ms *marks) dropOld(now uint64) {
	for len(ms.byAge) >= maxMarks || len(ms.byAge) > 0 && ms.byAge[0].stamp+markMillis < now {
		oldest := ms.byAge[0]
		ms.byAge[0], ms.byAge = nil, ms.byAge[1:]
		ms.erase(oldest.family, func(k *mark) bool { return k == oldest })
	}
}

func (ms *marks) erase(family markFamily, ends func(*mark) bool) {
	members := ms.byFamily[family]
	left := slices.DeleteFunc(members, func(k *mark) bool {
		ended := ends(k)
		if ended {
			delete(ms.byToken, k.token)
		}
		return ended
	})
	switch len(left) {
	case len(members):
	case 0:
		delete(ms.byFamily, family)
	default:
		ms.byFamily[family] = left
	}
}

// eraseMarks drops the marks that new tuples match, and those that are spent.
func (m *Machine) eraseMarks(bag store.BagKey, batch []byte) {
	m.marks.dropOld(m.stamp)
	signature := bag.Signature()
	for _, first := range [...]string{"", string(signature.First())} {
		m.marks.erase(markFamily{bag.Space(), bag.Area(), int(signature[0]), first}, func(k *mark) bool {
			if !k.pattern.AdmitsShape(signature.Shape()) {
				return false
			}
			for rest := batch; len(rest) > 0 && k.budget > 0; k.budget-- {
				if k.pattern.Matches(rest) {
					return true
				}
				_, rest = tuple.Cut(rest)
			}
			return k.budget <= 0
		})
	}
}
