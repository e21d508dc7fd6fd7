//go:build linux

package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
)

func TestATakeOutlivesRestartsAfterOneNodeHasStartedWithAWrongCalendar(t *testing.T) {
	c := start(t, 3)
	own := c.Members[0]
	own.Kill()
	own.Set(rig.Conditions{ClockOffset: 365 * 24 * time.Hour})
	own.Start()
	c.AwaitWhole()
	c.Mend()
	c.client = c.connect(own)
	c.out("logged")
	take := c.take(c.client, anyJob)
	c.awaitWaiters(1)

	// The take's retry reaches a node that has yet to hear the cluster's clock.
	own.Kill()
	c.Network.Cut(rig.Hosts(own), rig.Hosts(c.Others(own)...))
	own.Start()
	time.Sleep(unanswered)
	c.Mend()
	require.Empty(t, take, "one restart has ended a take")
	c.awaitWaiters(1)

	for _, n := range c.Members {
		n.Stop()
	}
	c.Mend()
	c.out("job", 1)
	c.served(take)
}
