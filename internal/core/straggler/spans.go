package straggler

import (
	"cmp"
	"math/bits"
	"slices"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple bucket

// Spans counts times in milliseconds. It is much finer than the histograms for display, because jobs may all
// be about equally long, and a limit that is a fifth too low would then copy a fifth of them.
type Spans []bucket

// bucket counts the times from Start on that have the same first precisionBits.
type bucket struct{ Start, Count uint64 }

const precisionBits = 7

func bucketStart(millis uint64) uint64 {
	shift := max(bits.Len64(millis)-precisionBits, 0)
	return millis >> shift << shift
}

func (s Spans) find(millis uint64) (place int, found bool) {
	return slices.BinarySearchFunc(s, bucketStart(millis), func(b bucket, start uint64) int { return cmp.Compare(b.Start, start) })
}

// Add counts a time.
func (s *Spans) Add(millis uint64) { s.add(millis, 1) }

func (s *Spans) add(millis, count uint64) {
	place, found := s.find(millis)
	if !found {
		*s = slices.Insert(*s, place, bucket{Start: bucketStart(millis)})
	}
	(*s)[place].Count += count
}

// Merge adds the counts of another.
func (s *Spans) Merge(other Spans) {
	for _, b := range other {
		s.add(b.Start, b.Count)
	}
}

// halve rounds odd counts up and down in turns, so that rare times keep their share.
func (s *Spans) halve() {
	var rest uint64
	for i, b := range *s {
		(*s)[i].Count, rest = (b.Count+rest)/2, (b.Count+rest)%2
	}
	*s = slices.DeleteFunc(*s, func(b bucket) bool { return b.Count == 0 })
}

// From counts the times from about this one on.
func (s Spans) From(millis uint64) (count uint64) {
	place, _ := s.find(millis)
	for _, b := range s[place:] {
		count += b.Count
	}
	return count
}

func (s Spans) total() (millis uint64) {
	for _, b := range s {
		millis += b.Start * b.Count
	}
	return millis
}

// Mean is 0 if there are no times.
func (s Spans) Mean() uint64 { return s.total() / max(s.From(0), 1) }

// Longest needs at least one time.
func (s Spans) Longest() uint64 { return s[len(s)-1].Start }

// StartOfTail returns the age beyond which lies 1/share of the sum of all the times.
func (s Spans) StartOfTail(share uint64) uint64 {
	tail := s.total() / share
	var count, sum uint64 // of the times above the bucket at hand
	for _, b := range slices.Backward(s) {
		if sum-count*b.Start > tail {
			break
		}
		count, sum = count+b.Count, sum+b.Start*b.Count
	}
	return (sum - tail) / max(count, 1)
}
