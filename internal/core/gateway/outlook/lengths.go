package outlook

import (
	"sort"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// span is a number of jobs, or a share of them, of about one length or age.
type span struct{ millis, count float64 }

// spansOf returns a histogram's filled buckets in order, scaled so that they add up to total.
func spansOf(h command.Histogram, total float64) (spans []span) {
	scale := total / float64(max(h.From(0), 1))
	for bucket, count := range h {
		if count > 0 && total > 0 {
			spans = append(spans, span{float64(command.BucketStart(bucket)+command.BucketStart(bucket+1)) / 2, scale * float64(count)})
		}
	}
	return spans
}

// lengths gives the share of jobs that have each length, shortest first.
type lengths []span

// estimateLengths is the Kaplan-Meier estimator. The remembered lengths stand for all the jobs that are done.
// What it leaves open, which is the share of jobs that outlast all those, gets stretch times the oldest age.
func estimateLengths(remembered command.Histogram, done float64, running []span, stretch float64) (l lengths) {
	finished := spansOf(remembered, max(done, float64(remembered.From(0))))
	reached, open := 0.0, 1.0
	for _, spans := range [][]span{finished, running} {
		for _, s := range spans {
			reached += s.count
		}
	}
	for _, length := range finished {
		for ; len(running) > 0 && running[0].millis <= length.millis; running = running[1:] {
			reached -= running[0].count
		}
		share := open * min(length.count/reached, 1)
		l, open, reached = append(l, span{length.millis, share}), open-share, reached-length.count
	}
	if len(running) > 0 {
		l = append(l, span{stretch * running[len(running)-1].millis, open})
	}
	return l
}

// from returns the lengths that a job of this age may still have, and their share of all.
func (l lengths) from(age float64) (rest lengths, share float64) {
	rest = l[sort.Search(len(l), func(i int) bool { return l[i].millis >= age }):]
	for _, s := range rest {
		share += s.count
	}
	return rest, share
}

// remaining returns the mean time that a job of this age has left.
func (l lengths) remaining(age float64) (millis float64) {
	rest, share := l.from(age)
	for _, s := range rest {
		millis += (s.millis - age) * s.count / share
	}
	return millis
}

// work returns the time that jobs of these ages have left in all.
func (l lengths) work(ages []span) (millis float64) {
	for _, age := range ages {
		millis += age.count * l.remaining(age.millis)
	}
	return millis
}

// untilAllEnd returns the time after which half a job of these is expected to be left.
func (l lengths) untilAllEnd(ages []span) float64 {
	const steps = 256
	step := l[len(l)-1].millis / steps
	return step * float64(sort.Search(steps, func(i int) bool {
		left := 0.0
		for _, age := range ages {
			_, now := l.from(age.millis)
			_, then := l.from(age.millis + float64(i+1)*step)
			left += age.count * then / now
		}
		return left <= 0.5
	}))
}
