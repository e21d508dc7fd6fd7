package dial

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type namedConn struct {
	net.Conn
	addr string
}

// rig is a name with several addresses, of which the dead ones drop all packets.
type rig struct {
	Dialer
	ips, dead  []string
	lookupTime time.Duration
	lookupErr  error
}

func withRig(t *testing.T, test func(*testing.T, *rig)) {
	defer func(real *directory) { names = real }(names)
	synctest.Test(t, func(t *testing.T) {
		r := &rig{ips: []string{"192.0.2.1"}}
		names = newDirectory(func(string) (ips []netip.Addr, err error) {
			for _, ip := range r.ips {
				ips = append(ips, netip.MustParseAddr(ip))
			}
			err = r.lookupErr
			time.Sleep(r.lookupTime)
			return ips, err
		})
		test(t, r)
		time.Sleep(r.lookupTime)
	})
}

// try returns the address that it reached in half a second, or "".
func (r *rig) try() string {
	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	conn, err := r.Dial(ctx, func(ctx context.Context, _, addr string) (net.Conn, error) {
		ip, _, _ := net.SplitHostPort(addr)
		if slices.Contains(r.dead, ip) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return namedConn{addr: ip}, nil
	}, "pool:7400")
	if err != nil {
		return ""
	}
	return conn.(namedConn).addr
}

func TestDeadAddressesDoNotHideALiveOne(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.ips = []string{"192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4", "192.0.2.5", "192.0.2.6"}
		r.dead = r.ips[:5]
		require.Equal(t, []string{"", "192.0.2.6"}, []string{r.try(), r.try()})
	})
}

func TestEachTryBeginsAtTheNextAddress(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.ips = []string{"192.0.2.1", "192.0.2.2"}
		require.Equal(t, []string{"192.0.2.1", "192.0.2.2", "192.0.2.1"}, []string{r.try(), r.try(), r.try()})
	})
}

func TestASlowLookupServesLaterTries(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		r.lookupTime = 5 * time.Second
		require.Empty(t, r.try())
		time.Sleep(r.lookupTime)
		r.ips = []string{"192.0.2.2"}
		require.Equal(t, "192.0.2.1", r.try())
		time.Sleep(r.lookupTime)
		require.Equal(t, "192.0.2.2", r.try())
	})
}

func TestTheLastAnswerOutlastsTheResolverButNotTheName(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		require.NotEmpty(t, r.try())
		r.ips, r.lookupErr = nil, &net.DNSError{IsTimeout: true}
		require.NotEmpty(t, r.try())
		r.lookupErr = &net.DNSError{IsNotFound: true}
		require.Empty(t, r.try())
	})
}
