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
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
)

func TestDialOutlastsBusyNodesAndNothingElse(t *testing.T) {
	const troubleFor = time.Minute
	say := func(words string) func(net.Conn, *tls.Config) {
		return func(conn net.Conn, _ *tls.Config) {
			_, _ = conn.Read(make([]byte, 1<<16))
			_, _ = io.WriteString(conn, words)
		}
	}
	refuse := func(code errcode.Code) func(net.Conn, *tls.Config) {
		return func(conn net.Conn, config *tls.Config) {
			secure := tls.Server(conn, config)
			_, _ = secure.Read(make([]byte, 1<<16))
			_, _ = secure.Write(wire.AppendFrame(nil, &wire.Welcome{Code: string(code)}))
		}
	}
	for name, c := range map[string]struct {
		serve  func(net.Conn, *tls.Config)
		isBusy bool
	}{
		"its queue is full":      {say(wire.HandshakeSigns[:1]), true},
		"it has no room":         {refuse(errcode.Overloaded), true},
		"its welcome is late":    {func(conn net.Conn, config *tls.Config) { _, _ = io.Copy(io.Discard, tls.Server(conn, config)) }, true},
		"it has joined nothing":  {refuse(errcode.Unavailable), false},
		"it hangs up":            {say(""), false},
		"it is another program":  {say("SSH-2.0\r\n"), false},
		"it never says anything": {func(conn net.Conn, _ *tls.Config) { _, _ = io.Copy(io.Discard, conn) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, all *nodes) {
				folder := auth.Folder(t.TempDir())
				require.NoError(t, folder.Create(nil, nil, time.Hour))
				credentials, err := auth.LoadNode(folder.Path(auth.NodeFile))
				require.NoError(t, err)
				config, began := twoNodes, time.Now()
				config.TLS = &tls.Config{RootCAs: credentials.ToPeers.RootCAs, ServerName: connfile.ServerName}
				config.Dial = func(_ context.Context, addr string) (net.Conn, error) {
					near, far := net.Pipe()
					if time.Since(began) < troubleFor {
						go func() { c.serve(far, credentials.ForClients); _ = far.Close() }()
					} else {
						go (&node{t: t, conn: tls.Server(far, credentials.ForClients), requests: make(chan *wire.Request)}).serve(all.welcome(addr), all.accepted)
					}
					return near, nil
				}
				s, err := Dial(t.Context(), config)
				if c.isBusy {
					require.NoError(t, err)
					require.NoError(t, s.Close())
					return
				}
				requireCode(t, errcode.Unavailable, err)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Equal(t, firstDialWait, time.Since(began))
			})
		})
	}
}
