package model

import (
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// Event is an operation with its caller and the times of its call and answer. One
// whose outcome is unknown may take effect at any time after its call.
type Event struct {
	Op
	Client       int
	Call, Return time.Duration
}

func (e Event) String() string {
	return fmt.Sprintf("client %d [%.6f, %.6f] %+v", e.Client, e.Call.Seconds(), e.Return.Seconds(), e.Op)
}

var seed = maphash.MakeSeed()

var space = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{[]entry(nil)} },
	Step: func(state, op, _ any) (next []any) {
		for _, s := range step(state.([]entry), op.(Op)) {
			next = append(next, s)
		}
		return next
	},
	Hash: func(state any) (sum uint64) {
		for _, e := range state.([]entry) {
			sum += maphash.Comparable(seed, e)
		}
		return sum
	},
	Equal: func(a, b any) bool { return slices.Equal(a.([]entry), b.([]entry)) },
}).ToModel()

// Check says whether a history that begins with an empty space is linearizable.
func Check(history []Event, timeout time.Duration) porcupine.CheckResult {
	result := search(history, timeout)
	if result == porcupine.Unknown && explainedByFew(history, timeout) {
		return porcupine.Ok
	}
	return result
}

// explainedByFew is for a history with too many unknown outcomes to search. Any of them may never
// have happened, so it is linearizable if it is with those of only some kinds. Few kinds go first.
func explainedByFew(history []Event, timeout time.Duration) bool {
	kinds, deadline := []Kind{Out, Take, Add, KeepMax, Swap, Release, Claim}, time.Now().Add(timeout)
	for count := range len(kinds) {
		for chosen := uint(0); chosen < 1<<len(kinds) && time.Now().Before(deadline); chosen++ {
			leftOut := func(e Event) bool {
				i := slices.Index(kinds, e.Kind)
				return e.Unknown && i >= 0 && chosen&(1<<i) == 0
			}
			if bits.OnesCount(chosen) == count && search(slices.DeleteFunc(slices.Clone(history), leftOut), timeout/50) == porcupine.Ok {
				return true
			}
		}
	}
	return false
}

func search(history []Event, timeout time.Duration) porcupine.CheckResult {
	operations := make([]porcupine.Operation, len(history))
	for i, e := range history {
		operations[i] = porcupine.Operation{Input: e.Op, Call: int64(e.Call), Return: int64(e.Return)}
		if e.Unknown {
			operations[i].Return = math.MaxInt64
		}
	}
	return porcupine.CheckOperationsTimeout(space, operations, timeout)
}
