package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestALimitedTokenGetsTheAdministratorsRepliesInItsOwnSpace(t *testing.T) {
	t.Parallel()
	f, scores := startSecure(t, 1), shardline.Pattern{"score", shardline.Int}
	token := f.newToken("tenant", "--role", "admin", "--space", "default")
	tenant := f.connectAs(token, f.Addrs()[0])
	info, err := tenant.SetBag(f.ctx, scores, shardline.BagSettings{Keep: 10})
	require.NoError(t, err)
	require.Equal(t, 10, info.Keep)
	f.mustRun("out", `("score", 1)`, `("score", 2)`, `("event", 1)`, `("event", 2)`)

	for _, operation := range []string{"bag", "count", "rd", "rdp", "scan", "held"} {
		ask := func(token string) string {
			status, body := f.request(f.Addrs()[0], "/v1/spaces/default/"+operation, `{"pattern":["score",{"any":"int"}]}`, "Authorization", "Bearer "+token)
			require.Equal(t, 200, status, body)
			return body
		}
		require.Equal(t, ask(f.token), ask(token), operation)
	}

	events := shardline.Pattern{"event", shardline.Int}
	watch := tenant.Watch(events, "")
	_, err = watch.Next(f.ctx)
	require.NoError(t, err)
	second, err := tenant.Watch(events, watch.Cursor()).Next(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, second[1])
}
