// Package verdict collects what a run did and which promises it saw broken.
package verdict

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// Promise is something that the product must keep. docs/internals/promises.md explains each.
type Promise string

// The promises.
const (
	Durable      Promise = "nothing-lost"
	Once         Promise = "at-most-once"
	OneAnswer    Promise = "one-answer-per-id"
	Linearizable Promise = "linearizable"
	TrueNone     Promise = "no-false-none"
	Intact       Promise = "nothing-invented"
	OneResult    Promise = "one-result-per-job"
	TrueProgress Promise = "true-progress"
	FullLease    Promise = "full-lease"
	FairTries    Promise = "no-try-without-cause"
	InOrder      Promise = "in-order"
	NotEarly     Promise = "never-early"
	WithinQuota  Promise = "within-quota"
	StaysPaused  Promise = "stays-paused"
	WithinRate   Promise = "within-rate"
	RightTag     Promise = "right-tag"
	Live         Promise = "live"
	NoLeftovers  Promise = "nothing-stranded"
	Repairs      Promise = "repairs-itself"
	CopiesKept   Promise = "no-copy-spent"
	NoFailure    Promise = "no-failed-request"
	NoElection   Promise = "no-election-by-load"
	NoCrash      Promise = "no-crash"
	WholeBackup  Promise = "whole-backup"
	// Checked is broken when the check itself could not reach a conclusion.
	Checked Promise = "check-completed"
)

// examplesKept bounds how many violations of one promise are described.
const examplesKept = 10

// Verdict is safe for concurrent use. Its clock is the one clock of a run.
type Verdict struct {
	start  time.Time
	log    io.Writer
	failed chan struct{}

	mu         sync.Mutex
	counts     map[string]int64
	violations map[Promise]int
	examples   []string
	// clocksWrongUntil is the last time at which a node's calendar may be wrong.
	clocksWrongUntil time.Duration
}

// New starts a run that tells its story to log.
func New(log io.Writer) *Verdict {
	return &Verdict{
		start: time.Now(), log: log, failed: make(chan struct{}),
		counts: map[string]int64{}, violations: map[Promise]int{},
	}
}

// Now is the time since the run began.
func (v *Verdict) Now() time.Duration { return time.Since(v.start) }

// ClocksWrong notes that a node's calendar may be wrong from now on, until ClocksMended.
func (v *Verdict) ClocksWrong() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.clocksWrongUntil = math.MaxInt64
}

// ClocksMended notes that every node has the right calendar within the given time.
func (v *Verdict) ClocksMended(within time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.clocksWrongUntil = min(v.clocksWrongUntil, v.Now()+within)
}

// ClocksRightSince reports whether every calendar has been right from that time until now.
func (v *Verdict) ClocksRightSince(since time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.clocksWrongUntil <= since
}

// Logf adds a line to the story.
func (v *Verdict) Logf(format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, _ = fmt.Fprintf(v.log, "%s %8.3fs %s\n", time.Now().Format("15:04:05.000"), v.Now().Seconds(), fmt.Sprintf(format, args...))
}

// Add adds to a named count.
func (v *Verdict) Add(name string, n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.counts[name] += int64(n)
}

// Count reads a named count.
func (v *Verdict) Count(name string) int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.counts[name]
}

// Violate records that a promise was broken.
func (v *Verdict) Violate(promise Promise, format string, args ...any) {
	text := fmt.Sprintf("BROKEN %s: %s", promise, fmt.Sprintf(format, args...))
	v.mu.Lock()
	if len(v.violations) == 0 {
		close(v.failed)
	}
	v.violations[promise]++
	kept := v.violations[promise] <= examplesKept
	if kept {
		v.examples = append(v.examples, text)
	}
	v.mu.Unlock()
	if kept {
		v.Logf("%s", text)
	}
}

// Failed is closed at the first violation.
func (v *Verdict) Failed() <-chan struct{} { return v.failed }

// Broken lists the promises that were broken.
func (v *Verdict) Broken() []Promise {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Sorted(maps.Keys(v.violations))
}

// Summary gives the counts, the violations, and a last line of PASS or FAIL.
func (v *Verdict) Summary() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		lines = append(lines, fmt.Sprintf("%12d  %s", v.counts[name], name))
	}
	last := "PASS"
	if len(v.violations) > 0 {
		last = fmt.Sprintf("FAIL %v", v.violations)
	}
	return strings.Join(slices.Concat(lines, v.examples, []string{last}), "\n")
}
