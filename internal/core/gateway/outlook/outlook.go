// Package outlook estimates how long a campaign has left, for the status and the dashboard alike.
//
// Finished jobs alone mislead, because the short ones finish first. So the estimate also counts each running
// job as one that takes at least its age (lengths.go). Nothing shows how much longer a job will take that is
// older than any finished one. The estimate is therefore made twice, as if such jobs ended now and as if
// they ran as long again, and is given only if the two agree.
//
// Lengths and ages include the run time that a job has saved, so a waiting job may have an age too.
package outlook

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
)

const (
	// The two estimates agree if they differ by at most this share, or by this time.
	agreeingShare, agreeingMillis = 0.25, 2000
	// Jobs that began together end together, so a rate counts only once it covers this many of their lengths.
	rateLengths = 8
	// A bag is sampled at most every sampleEvery, and its pace is that of the last window.
	sampleEvery, window = 500 * time.Millisecond, 20 * time.Second
	// An older sample than forgetAfter says nothing of the present.
	forgetAfter = 2 * window
	// A bag without a claim has no workers once none of its jobs has ended for desertedAfter.
	desertedAfter = 2 * time.Second
	// Jobs that are shorter than steadyMillis come and go too quickly for one count of their claims to say much.
	steadyMillis = 2500
	// mostMillis is about thirty years, which still fits a time.Duration.
	mostMillis = 1e12
)

// sample is a bag's counts at one time.
type sample struct {
	at time.Duration
	// fruitless counts the runs that have failed or said "later".
	claimed, done, parked, fruitless uint64
}

// Track has the recent samples of one bag, oldest first. They are taken only while somebody looks.
type Track []sample

// With returns the track with the bag's present counts.
func (t Track) With(bag *admin.Bag, now time.Duration) Track {
	present := sample{now, bag.Claimed - bag.Delayed, bag.Done, bag.Parked, bag.Failed + bag.Laters}
	if len(t) == 0 {
		return Track{present}
	}
	last := t[len(t)-1]
	switch wasIdle := last.claimed == 0 && present.done == last.done; {
	case now-last.at > forgetAfter, present.done < last.done, present.parked < last.parked, wasIdle && now-last.at >= desertedAfter:
		return Track{present}
	case len(t) > 1 && last.at-t[len(t)-2].at < sampleEvery:
		t = t[:len(t)-1]
	}
	// The time before the workers came says nothing of their speed.
	for len(t) > 1 && (now-t[1].at >= window || t[0].claimed == 0 && t[1].done == t[0].done) {
		t = t[1:]
	}
	return append(t, present)
}

// hasStopped reports whether no job has been finished lately, and there is a sign that none will be.
func (t Track) hasStopped(bag *admin.Bag) bool {
	first, last := t[0], t[len(t)-1]
	if last.claimed > 0 {
		return bag.Workers == 0 || last.done == first.done && (last.fruitless > first.fruitless || len(bag.Later) > 0)
	}
	for _, earlier := range t {
		if earlier.done < last.done && last.at-earlier.at < 2*desertedAfter {
			return false
		}
	}
	return true
}

// perMilli is how many jobs of this mean length end in a millisecond, or 0 if that is not known.
func (t Track) perMilli(mean float64) float64 {
	first, last := t[0], t[len(t)-1]
	span := float64((last.at - first.at).Milliseconds())
	switch {
	case span > rateLengths*mean:
		return float64(last.done+last.parked-first.done-first.parked) / span
	case mean < steadyMillis:
		return 0
	case mean > float64(window.Milliseconds()):
		return float64(last.claimed) / mean
	}
	// A slot has two claims for a moment between its jobs.
	var claims uint64
	for _, s := range t {
		claims += s.claimed
	}
	return float64(claims) / float64(len(t)) / mean
}

// MillisLeft returns about how long the bag's waiting and claimed jobs will take, or 0 if that is not known.
// The track must end with the bag's present counts.
func (t Track) MillisLeft(bag *admin.Bag, work *command.Activity) uint64 {
	isHeldBack := bag.Waiting > 0 && (bag.Paused || bag.OverQuota)
	// Until as many jobs are done as are running, the done ones are only the shortest.
	hasLengths := work.Lengths.From(0) > 0 && bag.Done >= bag.Claimed-bag.Delayed
	if bag.Waiting+bag.Claimed == bag.Delayed || !hasLengths || isHeldBack || t.hasStopped(bag) {
		return 0
	}
	soonest, isKnown := t.estimate(bag, work, 1)
	latest, isAlsoKnown := t.estimate(bag, work, 2)
	if !isKnown || !isAlsoKnown || max(latest-soonest, soonest-latest) > max(agreeingShare*soonest, agreeingMillis) {
		return 0
	}
	return uint64(min(max((soonest+latest)/2, 1), mostMillis))
}

// estimate supposes that the jobs which outlast all finished ones take stretch times the age of the oldest.
func (t Track) estimate(bag *admin.Bag, work *command.Activity, stretch float64) (millis float64, isKnown bool) {
	claimed := float64(bag.Claimed - bag.Delayed)
	resumed := float64(min(work.Resumable.From(0), bag.Waiting))
	running, resumable := spansOf(work.Running, claimed), spansOf(work.Resumable, resumed)
	begun := slices.SortedFunc(slices.Values(slices.Concat(running, resumable)), func(a, b span) int { return cmp.Compare(a.millis, b.millis) })
	lengths := estimateLengths(work.Lengths, float64(bag.Done), begun, stretch)
	millis = lengths.untilAllEnd(running)
	if bag.Waiting == 0 {
		return millis, true
	}
	mean := lengths.remaining(0)
	rate := t.perMilli(mean)
	if rate == 0 {
		return 0, false
	}
	if bag.Rate > 0 {
		rate = min(rate, bag.Rate/1000)
	}
	// The work is shared evenly until the last jobs start, and then the longest of those decides.
	fresh, firstFree := float64(bag.Waiting)-resumed, millis
	jobs := fresh + lengths.work(begun)/mean
	for _, age := range running {
		firstFree = min(firstFree, lengths.remaining(age.millis))
	}
	last, lastMean := []span{{0, max(min(fresh, claimed), 1)}}, mean // Jobs that have come back are served first.
	if fresh == 0 {
		last, lastMean = spansOf(work.Resumable, max(min(resumed, claimed), 1)), lengths.work(resumable)/resumed
	}
	lastJobs := lengths.untilAllEnd(last)
	return max(millis, jobs/rate+max(lastJobs-lastMean, 0), firstFree+lastJobs), true
}
