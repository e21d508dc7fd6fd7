package leader_test

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// model is a naive tuple space of (tag, key, serial) tuples, with claims and named requests.
type model struct {
	waiting, parked []job
	claims          map[uint64]job
	answers         map[string][]item
	// ranks is set from version 2 on, when jobs that come back are served first.
	ranks bool
	// far is what was sent to the other shard.
	far []item
}

type item struct {
	tag         string
	key, serial int64
}

type job struct {
	item
	failures uint32
	returned bool
}

// query matches one tag, and one key or one of keyRanges.
type query struct {
	tag string
	key int64
}

const modelTries = 2

func (q query) matches(j job) bool {
	keys, isRange := keyRanges[q.key]
	return j.tag == q.tag && (j.key == q.key || isRange && keys.low <= j.key && j.key <= keys.high)
}

func (q query) lowestKey() int64 { return max(q.key, keyRanges[q.key].low) }

func matching(jobs []job, q query) (items []item) {
	for _, j := range jobs {
		if q.matches(j) {
			items = append(items, j.item)
		}
	}
	return items
}

// once runs op unless the name has an answer.
func (m *model) once(name string, op func() []item) []item {
	if answer, ok := m.answers[name]; ok {
		return answer
	}
	m.answers[name] = op()
	return m.answers[name]
}

func (m *model) out(items ...item) []item {
	for _, it := range items {
		m.waiting = append(m.waiting, job{item: it})
	}
	return nil
}

func takeFrom(jobs *[]job, q query, most int) (taken []job) {
	*jobs = slices.DeleteFunc(*jobs, func(j job) bool {
		if len(taken) == most || !q.matches(j) {
			return false
		}
		taken = append(taken, j)
		return true
	})
	return taken
}

func (m *model) take(q query, most int) []item { return matching(m.serve(q, most), q) }

// serve takes the returned jobs before the others.
func (m *model) serve(q query, most int) (taken []job) {
	m.waiting = slices.DeleteFunc(m.waiting, func(j job) bool {
		if len(taken) == most || !q.matches(j) || !j.returned {
			return false
		}
		taken = append(taken, j)
		return true
	})
	return append(taken, takeFrom(&m.waiting, q, most-len(taken))...)
}

func (m *model) claim(q query, secret uint64) []item {
	taken := m.serve(q, 1)
	for _, j := range taken {
		m.claims[secret] = j
	}
	return matching(taken, q)
}

// end ends a claim, and hands its job back unless it is finished.
func (m *model) end(secret uint64, ending wire.Ending) (held bool) {
	j, held := m.claims[secret]
	delete(m.claims, secret)
	j.returned = m.ranks && ending != wire.EndRelease
	if ending == wire.EndFail {
		j.failures++
	}
	switch {
	case !held || ending == wire.EndFinish:
	case j.failures >= modelTries:
		m.parked = append(m.parked, j)
	default:
		m.waiting = append(m.waiting, j)
	}
	return held
}

func (m *model) requeue(q query) int {
	taken := matching(takeFrom(&m.parked, q, 1000), q)
	m.out(taken...)
	return len(taken)
}

// add raises the serial of the oldest match, or of a new tuple.
func (m *model) add(q query, amount int64) []item {
	next := item{q.tag, q.lowestKey(), 0}
	for _, old := range takeFrom(&m.waiting, q, 1) {
		next = old.item
	}
	next.serial += amount
	m.out(next)
	return []item{next}
}

func (m *model) claimed(q query) (count int) {
	for _, j := range m.claims {
		if q.matches(j) {
			count++
		}
	}
	return count
}
