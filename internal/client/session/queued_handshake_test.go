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
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
)

// crowdedConn sends so many bytes of its first write as a node's signs of life.
type crowdedConn struct {
	net.Conn
	signs int
}

func (c *crowdedConn) Write(p []byte) (int, error) {
	early := 0
	for ; c.signs > 0; c.signs, early = c.signs-1, early+1 {
		if _, err := c.Conn.Write(p[early : early+1]); err != nil {
			return early, err
		}
		time.Sleep(limits.HandshakeSignGap)
	}
	n, err := c.Conn.Write(p[early:])
	return early + n, err
}

// dialAfter connects over TLS, and lets first spoil the first node's connection. It returns when each was dialled.
func dialAfter(t *testing.T, all *nodes, first func(net.Conn) net.Conn) (dialled []time.Duration) {
	folder := auth.Folder(t.TempDir())
	require.NoError(t, folder.Create(nil, nil, time.Hour))
	credentials, err := auth.LoadNode(folder.Path(auth.NodeFile))
	require.NoError(t, err)
	config, began := twoNodes, time.Now()
	config.TLS = &tls.Config{RootCAs: credentials.ToPeers.RootCAs, ServerName: connfile.ServerName}
	config.Dial = func(_ context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		if dialled = append(dialled, time.Since(began)); len(dialled) == 1 {
			far = first(far)
		}
		if far != nil {
			go (&node{t: t, conn: tls.Server(far, credentials.ForClients), requests: make(chan *wire.Request)}).serve(all.welcome(addr), all.accepted)
		}
		return near, nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s, err := Dial(ctx, config)
	require.NoError(t, err)
	require.NoError(t, s.Close())
	return dialled
}

func TestAClientKeepsItsPlaceAtANodeThatShowsSignsOfLife(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		require.Len(t, dialAfter(t, all, func(conn net.Conn) net.Conn { return &crowdedConn{Conn: conn, signs: 3} }), 1)
	})
}

func TestAClientLeavesANodeThatFreezesAfterASignOfLife(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		dialled := dialAfter(t, all, func(conn net.Conn) net.Conn {
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			go func() { _, _ = conn.Write([]byte{0x16}) }()
			return nil
		})
		require.Equal(t, []time.Duration{0, signWait}, dialled)
	})
}

func TestAClientLeavesANodeThatGivesOnlySignsOfLife(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		dialled := dialAfter(t, all, func(conn net.Conn) net.Conn { return &crowdedConn{Conn: conn, signs: 30} })
		require.Equal(t, []time.Duration{0, minHandshake + limits.HandshakeTime}, dialled)
	})
}
