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

// bucketNumber counts the buckets that there can be before the one of a time.
func bucketNumber(millis uint64) int {
	shift := max(bits.Len64(millis)-precisionBits, 0)
	return shift<<(precisionBits-1) + int(millis>>shift)
}

// find first tries the place that a bucket has if none is missing between it and the middle one. That holds for
// all common times, and spares every replica a search through cold memory for each finished job.
func (s Spans) find(millis uint64) (place int, found bool) {
	start := bucketStart(millis)
	if middle := len(s) / 2; len(s) > 0 {
		if place = middle + bucketNumber(start) - bucketNumber(s[middle].Start); place >= 0 && place < len(s) && s[place].Start == start {
			return place, true
		}
	}
	return slices.BinarySearchFunc(s, start, func(b bucket, start uint64) int { return cmp.Compare(b.Start, start) })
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

// Longest needs at least one time.
func (s Spans) Longest() uint64 { return s[len(s)-1].Start }

// shares gives the share of all spans that have each length, shortest first.
type shares []share

type share struct{ millis, part float64 }

// estimate is the Kaplan-Meier estimator. Short spans end first, so each running one passes its weight on to those that
// are longer. The ended ones stand for count spans. A span that has outlasted them all is taken to be as long as the longest.
func estimate(ended Spans, count uint64, running Spans) shares {
	scale := float64(count) / float64(ended.From(0))
	all, reached, open := make(shares, 0, len(ended)), float64(count+running.From(0)), 1.0
	for _, b := range ended {
		for ; len(running) > 0 && running[0].Start < b.Start; running = running[1:] {
			reached -= float64(running[0].Count)
		}
		ends := scale * float64(b.Count)
		part := open * min(ends/reached, 1)
		all, open, reached = append(all, share{float64(b.Start), part}), open-part, reached-ends
	}
	all[len(all)-1].part += open
	return all
}

func (all shares) mean() (millis float64) {
	for _, s := range all {
		millis += s.millis * s.part
	}
	return millis
}

// startOfTail returns the age beyond which lies this part of the sum of all the spans.
func (all shares) startOfTail(part float64) float64 {
	tail := part * all.mean()
	var above, sum float64 // of the spans that are longer than the one at hand
	for _, s := range slices.Backward(all) {
		if sum-above*s.millis > tail {
			break
		}
		above, sum = above+s.part, sum+s.millis*s.part
	}
	return (sum - tail) / above
}
