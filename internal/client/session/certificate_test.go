package session

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// untrustedConn fails its first write as a TLS handshake would.
type untrustedConn struct {
	net.Conn
	why error
}

func (c untrustedConn) Write([]byte) (int, error) {
	return 0, &tls.CertificateVerificationError{Err: c.why}
}

func TestABadCertificateIsAnOutageWhileItMayPass(t *testing.T) {
	expired, foreign := x509.CertificateInvalidError{Reason: x509.Expired}, x509.UnknownAuthorityError{}
	for name, test := range map[string]struct {
		failures map[string]error // by address; the other node is down
		ends     bool
	}{
		"expired":                {map[string]error{"a:1": expired, "b:1": expired}, false},
		"one of another cluster": {map[string]error{"a:1": foreign}, false},
		"all of another cluster": {map[string]error{"a:1": foreign, "b:1": foreign}, true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, all *nodes) {
				var broken atomic.Bool
				s, err := Dial(t.Context(), Config{Addrs: twoNodes.Addrs, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					switch why := test.failures[addr]; {
					case !broken.Load():
						return all.dial(ctx, addr)
					case why == nil:
						return nil, net.ErrClosed
					default:
						conn, _ := net.Pipe()
						return untrustedConn{conn, why}, nil
					}
				}})
				require.NoError(t, err)
				defer s.Close()
				broken.Store(true)
				(<-all.accepted).crash()
				done := begin(t.Context(), s, wire.Request{Op: wire.OpRd})
				time.Sleep(time.Hour)
				broken.Store(false)
				if test.ends {
					requireCode(t, errcode.Unauthorized, (<-done).err)
					return
				}
				n := <-all.accepted
				n.reply(n.expect(wire.OpRd), wire.Reply{})
				require.NoError(t, (<-done).err)
			})
		})
	}
}
