package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeThatIsCutOffEndsItsWaitingHTTPRequests(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	callers := []*rawConn{
		f.dial(0, f.tls).post(f.token, "claim", `{"pattern":["job"]}`),
		f.dial(0, f.tls).post(f.token, "rd", `{"pattern":["job"]}`),
	}
	f.awaitBlocked(0, 2)
	for _, node := range []int{1, 2} {
		require.NoError(t, f.Freeze(node))
	}
	for _, caller := range callers {
		status, text := caller.answer()
		require.Equal(t, http.StatusServiceUnavailable, status, text)
		require.Contains(t, text, "cut off")
	}
}
