package session

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func (n *node) advise(addr string, redirect bool) {
	n.reply(&wire.Request{}, wire.Reply{Addrs: []string{addr}, Redirect: redirect})
	synctest.Wait()
}

func TestAnAdvisedSessionMovesWithItsClaimsAndRequests(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		require.NotEmpty(t, n.hello.Machine)
		claims := []wire.ClaimID{{Shard: 1, Secret: 2}}
		claimed := begin(t.Context(), s, wire.Request{Op: wire.OpClaim})
		n.reply(n.expect(wire.OpClaim), wire.Reply{Count: 1, Claims: claims})
		require.NoError(t, (<-claimed).err)
		waiting := begin(t.Context(), s, wire.Request{Op: wire.OpIn})
		first := n.expect(wire.OpIn)

		n.advise("new:1", true)
		moved := <-all.accepted
		require.Empty(t, moved.hello.Claims)
		require.Equal(t, "new:1", moved.addr)
		require.Greater(t, moved.hello.Number, n.hello.Number)
		require.Equal(t, claims, moved.expect(wire.OpPing).Claims)
		require.Equal(t, 2, all.dialCount(), "a move needs one handshake")
		again := moved.expect(wire.OpIn)
		require.Equal(t, first, again)
		moved.reply(again, wire.Reply{})
		require.NoError(t, (<-waiting).err)
	})
}

func TestASessionStaysUnlessTheAdvisedNodeWouldServeIt(t *testing.T) {
	for name, welcome := range map[string]*wire.Welcome{
		"out of reach": nil, "full": {ClusterVersion: wire.OldestVersion, Cluster: testCluster, Code: "overloaded"}, "another cluster's": {ClusterVersion: wire.OldestVersion, Cluster: testCluster + 1},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
				all.answer(func(string) *wire.Welcome { return welcome })
				n.advise("new:1", true)
				time.Sleep(2 * trialWait)
				require.Equal(t, n.addr, s.Addr())
				require.Equal(t, 2, all.dialCount())
			})
		})
	}
}

func TestASessionFailsOverToANodeThatItWasToldOfLater(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, _ *Session, n *node) {
		n.advise("new:1", false)
		all.answer(func(addr string) *wire.Welcome {
			return map[string]*wire.Welcome{"new:1": {ClusterVersion: wire.OldestVersion, Cluster: testCluster}}[addr]
		})
		n.crash()
		require.Equal(t, "new:1", (<-all.accepted).addr)
	})
}

func TestASessionDoesNotGoBackToTheNodeThatSentItToAnotherCutOffOne(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, slow *node) {
		waiting := begin(t.Context(), s, wire.Request{Op: wire.OpIn})
		slow.expect(wire.OpIn)
		slow.advise("cut off:1", true)
		cutOff := <-all.accepted
		cutOff.reply(cutOff.expect(wire.OpIn), wire.Reply{Move: true})
		next := <-all.accepted
		require.NotContains(t, []string{slow.addr, cutOff.addr}, next.addr)
		next.reply(next.expect(wire.OpIn), wire.Reply{})
		require.NoError(t, (<-waiting).err)
	})
}

func TestAWriteThatItsNodeAsksForAgainIsTheSameRequest(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		require.True(t, n.hello.Resends)
		writing := begin(t.Context(), s, wire.Request{Op: wire.OpOut, Tuples: []byte{0x91, 1}})
		first := n.expect(wire.OpOut)
		n.reply(first, wire.Reply{Again: true})
		require.Equal(t, first, n.expect(wire.OpOut))
		n.reply(first, wire.Reply{})
		require.NoError(t, (<-writing).err)
	})
}
