package socket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConnectionIsNotSilentWhileInputWaitsUnread(t *testing.T) {
	const lull = 30 * time.Millisecond
	p, clock := connect(t, true, false), connect(t, false, false)
	isSilent := func(c *Conn, d time.Duration) func() bool { return func() bool { return c.Silence() >= d } }
	require.Eventually(t, isSilent(p.conn, lull), maxWait, time.Millisecond)

	p.conn.Pause()
	_, err := p.far.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, isSilent(clock.conn, clock.conn.Silence()+lull), maxWait, time.Millisecond)
	require.Zero(t, p.conn.Silence())

	p.conn.Resume()
	require.Eventually(t, isSilent(p.conn, lull), maxWait, time.Millisecond)
}
