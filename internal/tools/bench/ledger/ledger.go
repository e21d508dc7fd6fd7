// Package ledger records what happened to each of many numbered items, so that a
// run is checked item by item. Totals would hide one loss beside one duplicate.
package ledger

import (
	"fmt"
	"iter"
	"sync/atomic"
)

const (
	pageBits = 18
	// Items is how many items a ledger can hold.
	Items = 1 << 32
)

type page [1 << pageBits]atomic.Uint32

// Ledger holds 32 marks for each item, each of which may be set once. The zero
// value is empty. It is safe for concurrent use.
type Ledger struct {
	pages [Items >> pageBits]atomic.Pointer[page]
}

// Mark sets marks on an item, and fails if it had any of them.
func (l *Ledger) Mark(item int64, marks uint32) error {
	if item < 0 || item >= Items {
		return fmt.Errorf("item %d was never written", item)
	}
	slot := &l.pages[item>>pageBits]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, new(page))
	}
	if again := slot.Load()[item%(1<<pageBits)].Or(marks) & marks; again != 0 {
		return fmt.Errorf("item %d was seen twice (marks %#x)", item, again)
	}
	return nil
}

// Marks returns the marks of an item.
func (l *Ledger) Marks(item int64) uint32 {
	if item < 0 || item >= Items {
		return 0
	}
	if p := l.pages[item>>pageBits].Load(); p != nil {
		return p[item%(1<<pageBits)].Load()
	}
	return 0
}

// All visits the items that have a mark, in order.
func (l *Ledger) All() iter.Seq2[int64, uint32] {
	return func(yield func(int64, uint32) bool) {
		for number := range l.pages {
			p := l.pages[number].Load()
			for i := 0; p != nil && i < len(p); i++ {
				if marks := p[i].Load(); marks != 0 && !yield(int64(number)<<pageBits+int64(i), marks) {
					return
				}
			}
		}
	}
}

// Check fails unless exactly the items below count have marks, and valid accepts each.
func (l *Ledger) Check(count int64, valid func(item int64, marks uint32) error) error {
	next := int64(0)
	for item, marks := range l.All() {
		switch {
		case item > next && next < count:
			return fmt.Errorf("item %d was lost", next)
		case item >= count:
			return fmt.Errorf("item %d was never written", item)
		}
		if err := valid(item, marks); err != nil {
			return err
		}
		next++
	}
	if next < count {
		return fmt.Errorf("item %d was lost", next)
	}
	return nil
}

// CheckEach is Check for a ledger that uses one mark.
func (l *Ledger) CheckEach(count int64) error {
	return l.Check(count, func(int64, uint32) error { return nil })
}
