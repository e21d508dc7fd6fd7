package session

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
)

func TestAHandshakeIsResumedEvenAfterOneThatTimedOut(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		folder := auth.Folder(t.TempDir())
		require.NoError(t, folder.Create(nil, nil, time.Hour))
		credentials, err := auth.LoadNode(folder.Path(auth.NodeFile))
		require.NoError(t, err)
		config, dials := twoNodes, 0
		config.TLS = &tls.Config{RootCAs: credentials.ToPeers.RootCAs, ServerName: connfile.ServerName}
		config.Dial = func(_ context.Context, addr string) (net.Conn, error) {
			near, far := net.Pipe()
			if dials++; dials == 2 {
				go func() { _, _ = io.Copy(io.Discard, far) }()
			} else {
				go (&node{t: t, conn: tls.Server(far, credentials.ForClients), requests: make(chan *wire.Request)}).serve(all.welcome(addr), all.accepted)
			}
			return near, nil
		}
		s, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer func() { _ = s.Close() }()
		(<-all.accepted).crash()
		require.True(t, (<-all.accepted).conn.(*tls.Conn).ConnectionState().DidResume)
	})
}
