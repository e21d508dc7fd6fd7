package server_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestATokensLimitsHoldForValuesAlsoIfTheyAreCached(t *testing.T) {
	t.Setenv("SHARDLINE_CACHE", t.TempDir())
	f := startSecure(t, 1)
	f.mustRun("space", "create", "mine")
	ref, err := f.connect().Put(f.ctx, strings.NewReader(strings.Repeat("secret", 100_000)))
	require.NoError(t, err)

	reader := f.connectAs(f.newToken("reader", "--role", "read-only"), f.Addrs()[0])
	require.NoError(t, reader.Get(f.ctx, ref, io.Discard))
	token := f.newToken("tenant", "--space", "mine")
	tenant := f.connectAs(token, f.Addrs()[0])
	require.ErrorIs(t, tenant.Space("mine").Get(f.ctx, ref, io.Discard), shardline.ErrForbidden)
	status, _ := f.request(f.Addrs()[0], "/v1/values/"+ref, "", "Authorization", "Bearer "+token)
	require.Equal(t, http.StatusForbidden, status)
	for _, client := range []*shardline.Client{reader, tenant} {
		_, err = client.DeleteValue(f.ctx, ref)
		require.ErrorIs(t, err, shardline.ErrForbidden)
		_, err = client.Put(f.ctx, strings.NewReader("pose"))
		require.ErrorIs(t, err, shardline.ErrForbidden)
	}
}
