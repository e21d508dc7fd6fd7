package worker

import (
	"os"
	"time"

	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/tools/worker/process"
)

// usageOf is that of a process that has exited, with the programs that it has waited for.
func usageOf(state *os.ProcessState, output []byte) history.Usage {
	return history.Usage{CPU: state.UserTime() + state.SystemTime(), PeakBytes: process.PeakBytes(state), Output: string(output)}
}

// measure begins to follow the job that a slot's child is about to get. Done tells the loop what that has used.
func (s *slot) measure() (done func()) {
	c := s.child.Load()
	c.output.Take()
	process.ResetPeak(c.pid)
	before, _ := process.Usage(c.pid)
	earlierPrograms, sampledPeak := c.programsPeak, samplePrograms(c.pid)
	knowsEarlierPeaks := earlierPrograms > 0 || !process.HasCollectedChildren(c.pid)
	return func() {
		var usage history.Usage
		if usage.CPU, usage.PeakBytes = process.Usage(c.pid); isClosed(c.exited) {
			// An exit tells the peak of all programs in the child's life.
			if usage = usageOf(c.state, nil); !knowsEarlierPeaks || usage.PeakBytes <= earlierPrograms {
				usage.PeakBytes = 0
			}
		}
		if usage.PeakBytes = max(usage.PeakBytes, sampledPeak()); c.programsPeak > earlierPrograms {
			usage.PeakBytes = max(usage.PeakBytes, c.programsPeak)
		}
		usage.CPU, usage.Output = max(usage.CPU-before, 0), string(c.output.Take())
		s.inLoop.Load().NoteUsage(usage)
	}
}

// samplePrograms looks at the memory of a child's programs until stop is called. Once they have ended, the kernel keeps only the largest ever.
func samplePrograms(child int) (stop func() (peakBytes int64)) {
	const firstPause, longestPause = 20 * time.Millisecond, time.Second
	stopped, found, since := make(chan struct{}), make(chan int64), process.Uptime()
	go func() {
		var peak int64
		for pause := firstPause; ; pause = min(pause+pause/4, longestPause) {
			select {
			case <-time.After(pause):
				peak = max(peak, process.PeakBelow(child, since))
			case <-stopped:
				found <- peak
				return
			}
		}
	}()
	return func() int64 { close(stopped); return <-found }
}
