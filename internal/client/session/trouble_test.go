package session

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFrozenNodesAreTroubleOnlyIfNoOtherAnswers(t *testing.T) {
	for _, c := range []struct{ nodes, frozen int }{{2, 1}, {3, 1}, {5, 2}, {1, 1}, {2, 2}, {24, 24}} {
		t.Run(fmt.Sprint(c.frozen, " of ", c.nodes), func(t *testing.T) {
			inBubble(t, func(t *testing.T, all *nodes) {
				var frozen atomic.Pointer[map[string]bool]
				frozen.Store(&map[string]bool{})
				config := Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					if (*frozen.Load())[addr] {
						unread, _ := net.Pipe()
						return unread, nil
					}
					return all.dial(ctx, addr)
				}}
				for i := range c.nodes {
					config.Addrs = append(config.Addrs, fmt.Sprintf("node%d:1", i))
				}
				s, err := Dial(t.Context(), config)
				require.NoError(t, err)
				defer func() { _ = s.Close() }()
				next := map[string]bool{}
				s.mu.Lock()
				for _, addr := range s.addrs[:c.frozen] {
					next[addr] = true
				}
				s.mu.Unlock()
				frozen.Store(&next)
				(<-all.accepted).crash()
				time.Sleep(5 * time.Second)
				if c.frozen == c.nodes {
					require.NotNil(t, s.LastOutage())
					return
				}
				<-all.accepted
				require.Nil(t, s.LastTrouble())
			})
		})
	}
}
