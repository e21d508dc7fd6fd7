package bulk

import (
	"bufio"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// timeOutAllButLast is a node that leaves the outcome of the last of RemoveAll's takes unknown.
func timeOutAllButLast(conn net.Conn) {
	reader := bufio.NewReader(conn)
	_, _ = io.CopyN(io.Discard, reader, int64(len(wire.ClientPreamble)))
	_, _ = wire.ReadFrame(reader, limits.FrameBytes)
	_, _ = conn.Write(wire.AppendFrame(nil, &wire.Welcome{Cluster: 1, ClusterVersion: wire.OldestVersion}))
	for takes := 0; ; {
		var request wire.Request
		if body, err := wire.ReadFrame(reader, limits.FrameBytes); err != nil || wire.Decode(body, &request) != nil {
			return
		}
		reply := wire.Reply{Slot: request.Slot, Seq: request.Seq}
		if request.Op == wire.OpInp {
			reply.Code = string(errcode.Timeout)
			if takes++; takes == session.PagesInFlight {
				reply.Code = string(errcode.OutcomeUnknown)
			}
		}
		_, _ = conn.Write(wire.AppendFrame(nil, &reply))
	}
}

func TestRemoveAllPromisesNothingWhileOneTakeIsUndecided(t *testing.T) {
	s, err := session.Dial(t.Context(), session.Config{Addrs: []string{"node:1"}, Dial: func(context.Context, string) (net.Conn, error) {
		client, node := net.Pipe()
		go timeOutAllButLast(node)
		return client, nil
	}})
	require.NoError(t, err)
	defer func() { _ = s.Close() }()
	_, err = Space{Session: s, ID: 1, MaxWait: time.Minute}.RemoveAll(t.Context(), wire.Parked, []byte("pattern"))
	require.Equal(t, errcode.OutcomeUnknown, errcode.From(err).Code)
}
