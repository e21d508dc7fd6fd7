package sim

import (
	"io"

	"github.com/shardline/shardline/internal/verify/sim/world"
)

// RunFollowersOffLoop is one of several other runs, on nodes that apply their followers' entries off the loop.
// A batch of those runs after any delay, or never, so the loop recalls it at every kind of moment.
func RunFollowersOffLoop(seed uint64, log io.Writer) (Report, error) {
	scripts := []func(*simulation, *world.Task){
		(*simulation).play, (*simulation).playLoops, (*simulation).playSaves, (*simulation).playValues, (*simulation).playSecondCopies,
		func(s *simulation, t *world.Task) { s.playWide(t, wideWorkloads) },
	}
	return perform(seed, log, func(s *simulation, t *world.Task) {
		s.appliesOffLoop = true
		scripts[seed%uint64(len(scripts))](s, t)
	})
}
