package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOutagesAreAddedUp(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		for range 2 {
			all.goDown()
			n.crash()
			time.Sleep(time.Minute)
			all.comeUp()
			n = <-all.accepted
			time.Sleep(time.Hour)
		}
		require.InDelta(t, 2*time.Minute, s.TimeInOutages(), float64(2*maxBackoff))
	})
}
