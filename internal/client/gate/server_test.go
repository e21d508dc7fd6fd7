package gate

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOtherUsersCannotCrowdTheGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{secret: "secret-", await: func(context.Context, Question) error { return nil }}
		connect := func(isOwn bool) net.Conn {
			caller, callee := net.Pipe()
			s.admit(t.Context(), callee, isOwn)
			return caller
		}
		isServed := func(conn net.Conn) bool {
			_, _ = fmt.Fprintln(conn, `{"type":"sync","key":"secret-0"}`) // The read meets any error too.
			_, err := conn.Read(make([]byte, 100))
			return err == nil
		}
		_, err := io.WriteString(connect(false), `{"key":"`+strings.Repeat("x", strangerBytes))
		require.Error(t, err)
		for range mostStrangers {
			connect(false)
		}
		require.False(t, isServed(connect(false)))
		require.True(t, isServed(connect(true)))
		time.Sleep(2 * strangerWait)
		withKey := connect(false)
		require.True(t, isServed(withKey))
		time.Sleep(2 * strangerWait)
		require.True(t, isServed(withKey))
	})
}
