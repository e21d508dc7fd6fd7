package session

import (
	"os"
	"path/filepath"
	"testing"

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

func TestARequestThatARevocationHasCancelledUnheardIsMadeAgain(t *testing.T) {
	timeout := &wire.Reply{Code: string(errcode.Timeout)}
	s := &Session{config: Config{tokenFile: "worker.json"}}
	require.False(t, s.outlivesItsToken(&call{}, timeout))
	require.False(t, s.outlivesItsToken(&call{sentOn: &connection{}, request: wire.Request{Cancel: true}}, timeout))
	c := &call{sentOn: &connection{}, sent: true, seq: 1}
	require.True(t, s.outlivesItsToken(c, timeout))
	require.EqualValues(t, 2, c.request.Seq)
}
