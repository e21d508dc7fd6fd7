package socket

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheTLSRecordsOfATurnLeaveInOnePacket(t *testing.T) {
	p := connect(t, false, true)
	segments := func() (sent uint32) {
		require.NoError(t, p.conn.transport.raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			sent = info.Data_segs_out - info.Total_retrans
		}))
		return sent
	}
	before, first, second := segments(), random(4), random(8000) // a new connection's records are small
	p.stage(first)
	p.stage(second)
	p.writer.Release(true)

	got := make([]byte, len(first)+len(second))
	_, err := io.ReadFull(p.far, got)
	require.NoError(t, err)
	require.True(t, bytes.Equal(slices.Concat(first, second), got))
	require.Equal(t, before+1, segments())
}
