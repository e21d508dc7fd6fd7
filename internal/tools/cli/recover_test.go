package cli

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestRecoverAsksNoNodeInPlaceOfAnother(t *testing.T) {
	file := filepath.Join(t.TempDir(), "admin.json")
	require.NoError(t, os.WriteFile(file, []byte(`{"addrs": ["one:1", "other:1"]}`), 0o600))
	t.Setenv("SHARDLINE_ADDR", "")
	config, err := session.Config{FixedAddrs: true}.Resolve(file)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	dials := make(chan string, 5)
	config.Dial = func(_ context.Context, addr string) (net.Conn, error) {
		assert.Equal(t, "one:1", addr)
		select {
		case dials <- addr:
		default:
			stop()
		}
		return nil, net.ErrClosed
	}
	require.Error(t, new(clientFlags).askNode(ctx, config, "one:1", admin.InspectNode, nil, nil))
	require.NotEmpty(t, dials)
}
