package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARequestThatWaitedForItsHandshakeMissesALaterSpace(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	f.connect()
	late := f.dial(0, f.tls) // Its handshake begins with its first write.
	ask := func(path, body string) (int, string) {
		return f.request(f.Addrs()[0], "/v1/spaces/default"+path, body, "Authorization", "Bearer "+f.token)
	}
	status, text := ask(fmt.Sprintf("/empty?space_id=%d", f.open(0).defaultSpace()), "{}")
	require.Equal(t, http.StatusOK, status, text)

	status, text = late.post(f.token, "out", `{"tuple":["job"]}`).answer()
	require.Equal(t, http.StatusServiceUnavailable, status, text)
	require.Contains(t, text, "space_id")
	status, text = late.post(f.token, "out", `{"tuple":["job"]}`).answer()
	require.Equal(t, http.StatusOK, status, text)
}
