package server

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/server/socket"
)

type ignoredInput struct{}

func (ignoredInput) Received([]byte) {}
func (ignoredInput) Closed()         {}

// waitingClient is a greeted connection that is never read. The test makes its reassurer's sweeps.
type waitingClient struct {
	reassurer
	t      *testing.T
	near   *socket.Conn
	far    net.Conn
	writer *socket.Writer
}

func newWaitingClient(t *testing.T) *waitingClient {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer port.Close()
	far, err := net.Dial("tcp", port.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = far.Close() })
	near, err := port.Accept()
	require.NoError(t, err)
	poller, err := socket.NewPoller(socket.ReadBytes, func() {}, func() {})
	require.NoError(t, err)
	t.Cleanup(poller.Close)
	poller.Mute()

	budget := &socket.Budget{Limit: 1 << 20}
	c := &waitingClient{t: t, near: socket.New(near), far: far, writer: socket.NewWriter(budget)}
	t.Cleanup(c.writer.Close)
	c.near.Buffer(budget)
	require.True(t, poller.Add(c.near, ignoredInput{}))
	c.isStuck, c.pollers, c.waiters = func() bool { return false }, []*socket.Poller{poller}, []waiter{{conn: c.near}}
	c.isBehind = func() bool { return false }
	c.answerAfter(0)
	return c
}

// answerAfter answers the client after so many sweeps, and counts the receipts that it got first.
func (c *waitingClient) answerAfter(sweeps int) (receipts int) {
	const answer = "answer"
	for range sweeps {
		c.checkAll()
	}
	c.writer.Stage(c.near, func(dst []byte) []byte { return append(dst, answer...) })
	c.writer.Release(true)
	var heard strings.Builder
	for !strings.HasSuffix(heard.String(), answer) {
		_, err := io.CopyN(&heard, c.far, 1)
		require.NoError(c.t, err)
	}
	c.checkAll()
	return strings.Count(heard.String(), string(receiptFrame))
}

func TestAClientThatIsHeldBackGetsReceiptsUntilTheLoopIsStuck(t *testing.T) {
	c := newWaitingClient(t)
	require.Zero(t, c.answerAfter(5*waitingSweeps), "it has asked for nothing")
	c.near.Pause()
	require.Zero(t, c.answerAfter(waitingSweeps-1))
	require.Equal(t, 5, c.answerAfter(5*waitingSweeps))
	c.isStuck = func() bool { return true }
	for range 5 * waitingSweeps {
		c.checkAll()
	}
	require.True(t, c.near.IsClosed(), "its client would stay until its next ping")
	rest, err := io.ReadAll(c.far)
	require.NoError(t, err)
	require.Empty(t, rest)
}

func TestANodeThatWasOnlyPausedKeepsItsClients(t *testing.T) {
	c, sweeps := newWaitingClient(t), 0
	c.isStuck = func() bool { sweeps++; return sweeps%stuckSweeps != 0 }
	require.Zero(t, c.answerAfter(5*stuckSweeps))
}

func TestAClientWhoseInputLiesUnreadGetsReceipts(t *testing.T) {
	c := newWaitingClient(t)
	_, err := c.far.Write([]byte("ping"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		c.pollers[0].NoteUnread()
		return c.near.IsUnanswered()
	}, time.Minute, time.Millisecond)
	require.Equal(t, 5, c.answerAfter(5*waitingSweeps))
}

func TestASlowRequestBringsAReceiptOnlyOnceAPingWouldWaitToo(t *testing.T) {
	c := newWaitingClient(t)
	ask := func() {
		_, err := c.far.Write([]byte("request"))
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			c.pollers[0].Poll()
			return c.near.IsUnanswered()
		}, time.Minute, time.Millisecond)
	}
	ask()
	require.Zero(t, c.answerAfter(5*waitingSweeps))
	ask()
	for range waitingSweeps {
		c.checkAll()
	}
	c.isBehind = func() bool { return true }
	require.Equal(t, 1, c.answerAfter(1))
}
