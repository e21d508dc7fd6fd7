package leader_test

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// model is a naive tuple space of (tag, key, serial) tuples, with claims and named requests.
type model struct {
	// waiting and parked are in order of priority.
	waiting, parked, delayed []job
	claims                   map[uint64]job
	answers                  map[string][]item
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
	priority uint8
}

// The high bits of an item's serial say what priority and delay it is written with.
const priorityShift, delayedBit, modelDelay = 40, 1 << 44, 200 * time.Millisecond

func (it item) with(priority uint8) item {
	return item{it.tag, it.key, it.serial | int64(priority)<<priorityShift}
}

func (it item) delayed() item { return item{it.tag, it.key, it.serial | delayedBit} }

func (it item) schedule() wire.Schedule {
	if it.serial < 0 {
		return wire.Schedule{}
	}
	return wire.Schedule{Priority: uint8(it.serial >> priorityShift & 15), DelayMillis: uint64(it.serial / delayedBit * modelDelay.Milliseconds())}
}

// enqueue puts a job behind those of its priority.
func enqueue(jobs *[]job, j job) {
	place := len(*jobs)
	for place > 0 && (*jobs)[place-1].priority < j.priority {
		place--
	}
	*jobs = slices.Insert(*jobs, place, j)
}

func (m *model) put(j job, delayed bool) {
	if delayed {
		m.delayed = append(m.delayed, j)
	} else {
		enqueue(&m.waiting, j)
	}
}

func (m *model) promote() {
	for _, j := range m.delayed {
		enqueue(&m.waiting, j)
	}
	m.delayed = nil
}

// move gives the matches that lack it this priority.
func (m *model) move(q query, priority uint8) (moved int) {
	for _, j := range slices.Clone(m.waiting) {
		if q.matches(j) && j.priority != priority {
			at := slices.Index(m.waiting, j)
			m.waiting, j.priority, j.returned = slices.Delete(m.waiting, at, at+1), priority, false
			enqueue(&m.waiting, j)
			moved++
		}
	}
	return moved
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
		m.put(job{item: it, priority: it.schedule().Priority}, it.schedule().DelayMillis > 0)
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

// serve takes jobs of the highest priority only, and the returned ones before the others.
func (m *model) serve(q query, most int) (taken []job) {
	first := slices.IndexFunc(m.waiting, q.matches)
	if first < 0 {
		return nil
	}
	highest := m.waiting[first].priority
	for _, returned := range []bool{true, false} {
		m.waiting = slices.DeleteFunc(m.waiting, func(j job) bool {
			if len(taken) == most || !q.matches(j) || j.returned != returned || j.priority != highest {
				return false
			}
			taken = append(taken, j)
			return true
		})
	}
	return taken
}

func (m *model) claim(q query, secret uint64) []item {
	taken := m.serve(q, 1)
	for _, j := range taken {
		m.claims[secret] = j
	}
	return matching(taken, q)
}

// end ends a claim, and hands its job back unless it is finished.
func (m *model) end(secret uint64, ending wire.Ending, delayed bool) (held bool) {
	j, held := m.claims[secret]
	delete(m.claims, secret)
	j.returned = ending != wire.EndRelease
	if ending == wire.EndFail {
		j.failures++
	}
	switch {
	case !held || ending == wire.EndFinish:
	case j.failures >= modelTries:
		enqueue(&m.parked, j)
	default:
		m.put(j, delayed)
	}
	return held
}

func (m *model) requeue(q query) int {
	taken := takeFrom(&m.parked, q, 1000)
	for _, j := range taken {
		enqueue(&m.waiting, job{item: j.item, priority: j.priority})
	}
	return len(taken)
}

// add raises the serial of the first match, or of a new tuple.
func (m *model) add(q query, amount int64) []item {
	next := job{item: item{q.tag, q.lowestKey(), 0}}
	for _, old := range takeFrom(&m.waiting, q, 1) {
		next.item, next.priority = old.item, old.priority
	}
	next.serial += amount
	enqueue(&m.waiting, next)
	return []item{next.item}
}

func (m *model) claimed(q query) (count int) {
	for _, j := range m.claims {
		if q.matches(j) {
			count++
		}
	}
	return count
}
