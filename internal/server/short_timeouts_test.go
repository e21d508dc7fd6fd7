package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestAnHTTPTakeWithTheShortestTimeoutGetsAMatchThatIsThere(t *testing.T) {
	t.Parallel()
	const claim, take = `{"pattern":["job"],"timeout_ms":1}`, `{"pattern":["job"],"timeout_ms":1,"id":"%d"}`
	f := start(t, 3)
	client := f.connect()
	for n := range 150 {
		require.NoError(t, client.Out(f.ctx, shardline.Tuple{"job"}))
		status, text := f.request(f.Addrs()[n%3], "/v1/spaces/default/"+[]string{"in", "claim"}[n%2], []string{fmt.Sprintf(take, n), claim}[n%2])
		require.Equal(t, http.StatusOK, status, text)
	}
	_, text := f.request(f.Addrs()[0], "/v1/spaces/default/in", fmt.Sprintf(take, -1))
	require.Contains(t, text, `"timeout"`)
}
