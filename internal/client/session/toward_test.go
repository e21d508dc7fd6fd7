package session

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// holdingAndWaiting runs test with a session that has a claim and a waiting take. Dials of "dead:1" hang.
func holdingAndWaiting(t *testing.T, test func(t *testing.T, all *nodes, n *node)) {
	inBubble(t, func(t *testing.T, all *nodes) {
		config := Config{Addrs: []string{"a:1", "b:1", "c:1"}}
		config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == "dead:1" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return all.dial(ctx, addr)
		}
		s, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer func() { _ = s.Close() }()
		n := <-all.accepted
		claimed := begin(t.Context(), s, wire.Request{Op: wire.OpClaim})
		n.reply(n.expect(wire.OpClaim), wire.Reply{Count: 1, Claims: []wire.ClaimID{{Shard: 1, Secret: 2}}})
		require.NoError(t, (<-claimed).err)
		begin(t.Context(), s, wire.Request{Op: wire.OpIn})
		test(t, all, n)
	})
}

// sendToward moves the session on, and returns the node that then has its claim. That takes less time than a dead node would.
func (n *node) sendToward(all *nodes, addrs ...string) *node {
	began := time.Now()
	n.reply(n.expect(wire.OpIn), wire.Reply{Move: true, Toward: addrs})
	for {
		if next := <-all.accepted; len(next.hello.Claims) > 0 {
			require.Less(n.t, time.Since(began), minHandshake)
			return next
		}
	}
}

func TestASecondMoveGoesToTheNamedNodeThatHasAnswered(t *testing.T) {
	holdingAndWaiting(t, func(t *testing.T, all *nodes, n *node) {
		n = n.sendToward(all, "dead:1", "beyond:1")
		require.NotEqual(t, "beyond:1", n.addr)
		time.Sleep(1500 * time.Millisecond)
		require.Equal(t, "beyond:1", n.sendToward(all, "dead:1", "beyond:1").addr)
	})
}

func TestAMoveTowardADeadNodeKeepsNoClaimWaiting(t *testing.T) {
	holdingAndWaiting(t, func(_ *testing.T, all *nodes, n *node) {
		for range 3 {
			n = n.sendToward(all, "dead:1")
			time.Sleep(1500 * time.Millisecond)
		}
	})
}

func TestANodeThatHasAnsweredIsPassedOverUnlessItIsSoonNamedAgain(t *testing.T) {
	for named, pause := range map[string]time.Duration{"beyond:1": 2 * answerLasts, "dead:1": time.Second} {
		holdingAndWaiting(t, func(t *testing.T, all *nodes, n *node) {
			n = n.sendToward(all, "beyond:1")
			time.Sleep(pause)
			synctest.Wait()
			require.NotEqual(t, "beyond:1", n.sendToward(all, named).addr)
		})
	}
}

func TestANodeThatIsToBeTriedFirstIsUsedOnlyIfItAnswers(t *testing.T) {
	for named, answers := range map[string]bool{"beyond:1": true, "dead:1": false} {
		holdingAndWaiting(t, func(t *testing.T, all *nodes, n *node) {
			began := time.Now()
			n.reply(n.expect(wire.OpIn), wire.Reply{Move: true, TryFirst: true, Toward: []string{named}})
			for n = <-all.accepted; len(n.hello.Claims) == 0; {
				n = <-all.accepted
			}
			require.Equal(t, answers, n.addr == named)
			require.LessOrEqual(t, time.Since(began), minHandshake)
		})
	}
}
