package session

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANewTokenIsUsedOnlyWithTheSameAuthorityAndIdentity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "worker.json")
	s := &Session{config: Config{Token: "old", tokenFile: path, authority: "ours"}, firstToken: "old", knownAs: 7}
	require.False(t, s.rereadToken())
	for _, authority := range []string{"theirs", "ours"} {
		require.NoError(t, os.WriteFile(path, (&connfile.File{CA: authority, Token: "new"}).Encode(), 0o600))
		require.Equal(t, authority == "ours", s.rereadToken())
	}
	require.False(t, s.rereadToken())
	require.NoError(t, s.keepIdentity(&connection{token: "new"}, &wire.Welcome{Client: 7}))
	// A node of release 0.5 ignores the first token.
	requireCode(t, errcode.Unauthorized, s.adopt(&connection{token: "new"}, &wire.Welcome{Client: 8}, false, nil))
}

// rotatable is a client of three nodes whose connection file already has the token "new".
func rotatable(t *testing.T) Config {
	path := filepath.Join(t.TempDir(), "worker.json")
	require.NoError(t, os.WriteFile(path, (&connfile.File{CA: "ours", Token: "new"}).Encode(), 0o600))
	return Config{Addrs: []string{"a:1", "b:1", "c:1"}, InProcess: true, Token: "old", tokenFile: path, authority: "ours"}
}

func TestARequestThatARevocationHasCancelledUnheardIsMadeAgain(t *testing.T) {
	script(t, rotatable(t), func(t *testing.T, all *nodes, s *Session, n *node) {
		timeout := wire.Reply{Code: string(errcode.Timeout)}
		repeatedElsewhere := func(first *wire.Request) *wire.Request {
			n.crash()
			n = <-all.accepted
			repeat := n.expect(first.Op)
			require.Equal(t, first.Seq, repeat.Seq)
			return repeat
		}
		done := begin(t.Context(), s, wire.Request{Op: wire.OpIn})
		repeat := repeatedElsewhere(n.expect(wire.OpIn))
		n.reply(repeat, timeout)
		again := n.expect(wire.OpIn)
		require.Equal(t, repeat.Seq+1, again.Seq)
		n.reply(again, timeout) // No reply to this one was lost.
		requireCode(t, errcode.Timeout, (<-done).err)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		done = begin(ctx, s, wire.Request{Op: wire.OpIn})
		n.expect(wire.OpIn)
		repeat = repeatedElsewhere(n.expect(wire.OpIn))
		require.True(t, repeat.Cancel)
		n.reply(repeat, timeout)
		requireCode(t, errcode.Timeout, (<-done).err)
		n.expectNothing()
	})
}

// A node that is cut off has not heard of the revocation. It would take the old token, and could serve nothing.
func TestTheFirstRefusalOfATokenBringsTheNewOne(t *testing.T) {
	script(t, rotatable(t), func(t *testing.T, all *nodes, _ *Session, n *node) {
		all.answer(func(string) *wire.Welcome {
			if len(all.dials) == 2 {
				return &wire.Welcome{Code: string(errcode.Unauthorized)}
			}
			return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster}
		})
		n.crash()
		hello := (<-all.accepted).hello
		require.Equal(t, []string{"new", "old"}, []string{hello.Token, hello.FirstToken})
	})
}
