package main

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

func rate(samples []sample) float64 {
	first, last := samples[0], samples[len(samples)-1]
	return (float64(last.done) - float64(first.done)) / (last.at - first.at).Seconds()
}

// summarize compares each phase with what the nodes that are left do once they have rebuilt.
func summarize(samples []sample) error {
	fmt.Print("thousands of jobs/s (x: the zone is lost, +: rebuilding):")
	for i := 1; i < len(samples); i++ {
		mark := ""
		if s := samples[i]; s.hasBegun && !s.isRebuilt {
			mark = "+"
		} else if s.isLost && !samples[i-1].isLost {
			mark = fmt.Sprintf("x(%.0fs)", (s.at - samples[i-1].at).Seconds())
		}
		fmt.Printf(" %s%.0f", mark, rate(samples[i-1:i+1])/1000)
	}
	fmt.Println()
	lost := slices.IndexFunc(samples, func(s sample) bool { return s.isLost })
	back := slices.IndexFunc(samples, func(s sample) bool { return s.at >= lossAt+5*time.Second })
	begun := slices.IndexFunc(samples, func(s sample) bool { return s.hasBegun })
	rebuilt := slices.IndexFunc(samples, func(s sample) bool { return s.isRebuilt })
	if lost <= window || begun < back+window || rebuilt < 0 || rebuilt+window >= len(samples) {
		return errors.New("some phase was too short to measure; raise --duration or --rebuild-after")
	}
	rest, worst := rate(samples[rebuilt:]), rate(samples[begun-1:rebuilt+1])
	for i := begun - 1; i+window <= rebuilt; i++ {
		worst = min(worst, rate(samples[i:i+window+1]))
	}
	percent := func(rate float64) float64 { return 100 * rate / rest }
	fmt.Printf("before=%.0f rebuilt=%.0f rebuild_s=%.0f after_5s_percent=%.0f rebuilding_percent=%.0f worst_5s_percent=%.0f\n",
		rate(samples[lost-1-window:lost]), rest, (samples[rebuilt].at - samples[begun-1].at).Seconds(),
		percent(rate(samples[back:back+window+1])), percent(rate(samples[begun-1:rebuilt+1])), percent(worst))
	return nil
}
