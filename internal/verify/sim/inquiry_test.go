package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestAnInquiryTellsWhetherAWriteRanInAnEmptiedSpace(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, replicas: 3, shards: 4, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		for _, name := range []string{"", "named"} {
			operator, early, late := s.newClient(), s.newClient(), s.newClient()
			space := operator.createSpace(task, admin.Space{Name: "space" + name})
			out := wire.Request{Op: wire.OpOut, Space: space.ID, Name: name, Tuples: encode("row", 1)}
			ran := early.start(out, forever)
			ran.wait(task)
			operator.admin(task, admin.EmptySpace, space)
			missed := late.start(out, forever)
			missed.wait(task)
			if got := early.inquire(task, ran); got != errcode.OutcomeUnknown {
				s.Failf("the inquiry about an out %q that ran got %q", name, got)
			}
			if got := late.inquire(task, missed); got != "" {
				s.Failf("the inquiry about an out %q that came too late got %q", name, got)
			}
		}
	})
	require.NoError(t, err)
}

func (c *client) inquire(task *world.Task, earlier *call) errcode.Code {
	earlier.request.Check, earlier.reply = true, nil
	c.send(earlier)
	return errcode.Code(earlier.wait(task).Code)
}
