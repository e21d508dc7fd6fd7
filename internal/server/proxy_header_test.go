package server_test

import (
	"bufio"
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHeaderOfThePROXYProtocolIsIgnored(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 1)
	for _, header := range []string{
		"PROXY TCP4 192.0.2.1 192.0.2.2 50000 7400\r\n",
		"\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xc0\x00\x02\x01\xc0\x00\x02\x02\xc3\x50\x1c\xe8",
	} {
		dial := func() *rawConn {
			plain := f.dial(0, nil)
			plain.write([]byte(header))
			stream := tls.Client(plain.Conn, f.tls)
			return &rawConn{Conn: stream, t: t, reader: bufio.NewReader(stream)}
		}
		status, _ := dial().post(f.token, "rdp", `{"pattern":["job"]}`).answer()
		require.Equal(t, http.StatusOK, status)
		require.Empty(t, dial().greet(hello(f.token, 1)).welcome.Code)
	}
}
