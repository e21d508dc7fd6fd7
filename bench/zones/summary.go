package main

import (
	"errors"
	"fmt"
)

// report is the part of the campaign's that is summarized.
type report struct {
	JobsBySecond []float64 `json:"jobs_by_second"`
	StallMillis  float64   `json:"max_stall_ms"`
}

// A steady rate is the mean of steadySeconds.
const steadySeconds = 10

var errTooShort = errors.New("some phase was too short to measure; raise --duration or --rebuild-after")

func (r *report) rate(from, to int) (perSecond float64) {
	for _, jobs := range r.JobsBySecond[from:to] {
		perSecond += jobs / float64(to-from)
	}
	return perSecond
}

// worst returns the lowest rate of any stretch of so many seconds.
func (r *report) worst(from, to, seconds int) float64 {
	worst := r.rate(from, to)
	for ; from+seconds <= to; from++ {
		worst = min(worst, r.rate(from, from+seconds))
	}
	return worst
}

func (r *report) printTimeline(e events) {
	fmt.Print("thousands of jobs/s (|: the loss or join, +: copying):")
	for second, jobs := range r.JobsBySecond {
		mark := ""
		if second == e.struck {
			mark = "| "
		} else if second >= max(e.copying, e.struck) && second < e.settled {
			mark = "+"
		}
		fmt.Printf(" %s%.0f", mark, jobs/1000)
	}
	fmt.Println()
}

func (r *report) summarizeLoss(e events) error {
	const window = 5
	back, end := e.struck+window, len(r.JobsBySecond)
	if e.copying < back+window || e.settled+window > end {
		return errTooShort
	}
	rest := r.rate(e.settled, end)
	fmt.Printf("before=%.0f rebuilt=%.0f rebuild_s=%d max_wait_ms=%.0f after_5s_percent=%.0f rebuilding_percent=%.0f worst_5s_percent=%.0f\n",
		r.rate(e.struck-steadySeconds, e.struck), rest, e.settled-e.copying, r.StallMillis,
		100*r.rate(back, back+window)/rest, 100*r.rate(e.copying, e.settled)/rest, 100*r.worst(back, e.settled, window)/rest)
	return nil
}

func (r *report) summarizeJoin(e events) error {
	const allowed, window = 30, 2
	end := e.struck + allowed
	if end > len(r.JobsBySecond) {
		return errTooShort
	}
	before, grown := r.rate(e.struck-steadySeconds, e.struck), r.rate(end-steadySeconds/2, end)
	fmt.Printf("before=%.0f grown=%.0f moves_s=%d max_wait_ms=%.0f gain=%.2f worst_2s_before_percent=%.0f worst_2s_percent=%.0f\n",
		before, grown, e.settled-e.struck, r.StallMillis, grown/before,
		100*r.worst(e.struck-steadySeconds, e.struck, window)/before, 100*r.worst(e.struck, end, window)/before)
	return nil
}
