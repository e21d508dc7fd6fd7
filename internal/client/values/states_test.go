package values

import (
	"bufio"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// serveSecondAsk is a node that lets a state begin when it asks again.
func serveSecondAsk(conn net.Conn) {
	reader := bufio.NewReader(conn)
	_, _ = io.CopyN(io.Discard, reader, int64(len(wire.ClientPreamble)))
	_, _ = wire.ReadFrame(reader, limits.FrameBytes)
	_, _ = conn.Write(wire.AppendFrame(nil, &wire.Welcome{ClusterVersion: wire.Version7, Cluster: 1}))
	for hasAsked := false; ; {
		var r wire.Request
		if body, err := wire.ReadFrame(reader, limits.FrameBytes); err != nil || wire.Decode(body, &r) != nil {
			return
		}
		_, _ = conn.Write(wire.AppendFrame(nil, &wire.Reply{Slot: r.Slot, Seq: r.Seq, Changed: hasAsked}))
		hasAsked = hasAsked || r.Op == wire.OpAskTurn
	}
}

func TestAWaitForATurnIsTheClustersTroubleUnlessItIsInTheBackground(t *testing.T) {
	for _, isInBackground := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s, err := session.Dial(t.Context(), session.Config{Addrs: []string{"a:1"}, Dial: func(context.Context, string) (net.Conn, error) {
				client, server := net.Pipe()
				go serveSecondAsk(server)
				return client, nil
			}})
			require.NoError(t, err)
			p := put{Client: Client{Session: s}, space: 1, claim: &wire.ClaimID{Secret: 1}, turn: Turn{IsInBackground: func() bool { return isInBackground }}}
			require.NoError(t, p.awaitTurn(t.Context()))
			require.Equal(t, isInBackground, s.LastQueue() == nil)
			require.Nil(t, s.LastTrouble())
			require.NoError(t, s.Close())
		})
	}
}
