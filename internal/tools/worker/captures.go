package worker

import (
	"io"

	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/tools/worker/restart"
)

// captures saves the versions of one run's restart file.
//
// A writer that is killed leaves the same traces as one that has finished, so a write in place may be torn although the script
// went on. The next step then usually fails. So the version before it is kept, and saved again if the run fails by itself.
type captures struct {
	// progress refuses a version that may not be saved now. run is what it has last returned.
	progress func() (permit, error)
	run      *progress.Run
	// last is the newest version, and before the one that it replaced, if it was written in place. Either may be nil.
	last, before *progress.State
}

func (c *captures) take(version io.Reader, wasRenamed bool) error {
	var state progress.State
	run, err := c.progress()
	if err == nil {
		state, err = run.copy(version)
	}
	if err == errHasFilter { //nolint:errorlint // errors.Is would match any error of that code.
		return restart.NotNow{Reason: err} // It may be only a passing pipeline, such as a test with grep.
	} else if err != nil {
		return err
	}
	c.run = run.Run
	switch err := run.Save(state.Share().Held()); {
	case err != nil:
		state.Discard()
		return err
	case wasRenamed:
		c.keepWhole(state)
	default:
		discard(c.before)
		c.last, c.before = &state, c.last
	}
	return nil
}

// keepWhole is for a version that is not taken back.
func (c *captures) keepWhole(state progress.State) {
	c.close()
	c.last = &state
}

// takeBack saves the version before the last write in place, if there is one. Like the failure, that is dropped if the worker is stopped within the grace.
func (c *captures) takeBack() {
	if c.before != nil {
		_ = c.run.Save(c.before.Share().Held()) // It is refused only if the claim has ended.
	}
}

func (c *captures) close() {
	discard(c.last)
	discard(c.before)
	c.last, c.before = nil, nil
}

func discard(state *progress.State) {
	if state != nil {
		state.Discard()
	}
}
