package worker

import (
	"os"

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
	return func() {
		var usage history.Usage
		if usage.CPU, usage.PeakBytes = process.Usage(c.pid); isClosed(c.exited) {
			usage = usageOf(c.state, nil)
		}
		usage.CPU, usage.Output = max(usage.CPU-before, 0), string(c.output.Take())
		s.inLoop.Load().NoteUsage(usage)
	}
}
