package results

import (
	"context"
	"math"
	"math/big"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A float would round an int beyond 2^53, such as an ID that is a hash. So that int stays as it is, and pins its tuple
// to a narrower bag than the family's widest. Its sum is still whole there, and of several best tuples the worse are removed.

const largestExactInt = 1 << 53

// convert changes the ints in these fields of a rule's tuple to floats, but for large ones, and reports whether there were any.
// A sum with a float in it is a float whatever its size.
func (m *Merger) convert(t shardline.Tuple, floats uint64) (changed bool) {
	for i, value := range t {
		if whole, ok := value.(int64); ok && (whole > largestExactInt || whole < -largestExactInt) && i != m.rules.Add[t.Text(0)] {
			floats &^= 1 << i
		}
	}
	before := floatsOf(t)
	toFloats(t, floats)
	return floatsOf(t) != before
}

func (f *family) isPinned(floats uint64) bool {
	_, pinned := f.pinned.Load(floats)
	return pinned
}

func (f *family) pinnedBags() (bags []uint64) {
	for floats := range f.pinned.Range {
		bags = append(bags, floats.(uint64))
	}
	return bags
}

// settlePinned moves what can be moved out of the pinned bags, and leaves one best tuple.
func (m *Merger) settlePinned(ctx context.Context, f *family) error {
	for isStable := len(f.pinnedBags()) == 0; !isStable; {
		isStable = true
		bags := f.pinnedBags()
		name, _ := f.bag[0].(string)
		keepsBest := m.rules.Add[name] == 0
		if keepsBest {
			bags = append(bags, f.floats.Load())
		}
		var rivals []shardline.Tuple
		for _, floats := range bags {
			for t, err := range m.client.Scan(ctx, f.pattern(floats)) {
				if err == nil && m.convert(slices.Clone(t), f.floats.Load()) {
					isStable, err = false, m.move(ctx, f, shardline.Pattern(t))
				} else if keepsBest {
					rivals = append(rivals, t)
				}
				if err != nil {
					return err
				}
			}
			counts, err := m.client.Count(ctx, f.pattern(floats))
			if err != nil {
				return err
			}
			if counts.Claimed > 0 { // the scan has missed what another worker is moving
				isStable = false
				pace.Sleep(ctx, moveWait/10)
			}
		}
		if isStable && len(rivals) > 1 {
			isStable = false
			if err := m.removeWorst(ctx, f, rivals); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeWorst removes a tuple that another has beaten. All workers break a tie alike, so that one tuple always stays.
func (m *Merger) removeWorst(ctx context.Context, f *family, rivals []shardline.Tuple) error {
	worst := slices.MinFunc(rivals, func(a, b shardline.Tuple) int {
		for _, field := range append([]int{f.field}, f.numberFields()...) {
			if order := compareNumbers(a[field], b[field], m.rules.KeepMin[a.Text(0)] > 0); order != 0 {
				return order
			}
		}
		return 0
	})
	claim, err := m.claimBriefly(ctx, shardline.Pattern(worst))
	if claim == nil {
		return err
	}
	return claim.Finish(ctx, shardline.Effects{})
}

// compareNumbers orders ints and floats exactly, with the better last. NaN is the worst.
func compareNumbers(a, b any, lowerIsBetter bool) int {
	merit := func(number any) *big.Float {
		exact := new(big.Float)
		if whole, isInt := number.(int64); isInt {
			exact.SetInt64(whole)
		} else if math.IsNaN(number.(float64)) {
			return exact.SetInf(true)
		} else {
			exact.SetFloat64(number.(float64))
		}
		if lowerIsBetter {
			exact.Neg(exact)
		}
		return exact
	}
	return merit(a).Cmp(merit(b))
}
