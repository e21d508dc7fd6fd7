package socket

import (
	"bytes"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPacedPollerMissesNothing(t *testing.T) {
	p := connect(t, true, false)
	p.poller.Pace(time.Millisecond)
	for sent := 1; sent <= 20; sent++ {
		_, err := p.far.Write([]byte{1})
		require.NoError(t, err)
		// The next byte comes during the pause, or just after the Poller has given up waiting.
		require.Eventually(t, func() bool { return len(p.seen.bytes()) == sent }, maxWait, time.Duration(sent)*100*time.Microsecond)
	}
}

func TestAMutedPollerReadsWhenAskedAndCatchesUpAfterwards(t *testing.T) {
	p := connect(t, true, false)
	write := func(text string) {
		_, err := p.far.Write([]byte(text))
		require.NoError(t, err)
	}
	p.poller.Mute()
	p.poller.Mute()
	p.poller.Unmute()
	write("asked")
	require.Eventually(t, func() bool {
		p.poller.Poll()
		return string(p.seen.bytes()) == "asked"
	}, maxWait, time.Millisecond)

	write(", left")
	require.Never(t, func() bool { return string(p.seen.bytes()) != "asked" }, 20*time.Millisecond, time.Millisecond)
	p.poller.Unmute()
	require.Eventually(t, func() bool { return string(p.seen.bytes()) == "asked, left" }, maxWait, time.Millisecond)
}

func TestInputThatComesWhileMutedIsReadThoughEarlierInputHadWokenThePoller(t *testing.T) {
	p := connect(t, true, false)
	sent := ""
	writeAndAwait := func(between func()) {
		_, err := p.far.Write([]byte("x"))
		require.NoError(t, err)
		between()
		sent += "x"
		require.Eventually(t, func() bool { return string(p.seen.bytes()) == sent }, maxWait, time.Millisecond)
	}
	for range 20 {
		writeAndAwait(func() {})
		p.poller.Mute()
		writeAndAwait(p.poller.Unmute)
	}
}

func TestAConnectionThatChangesPollersAfterEveryRoundLosesNothing(t *testing.T) {
	p := connect(t, true, true)
	var pollers [2]*Poller
	var moves atomic.Int64
	for i := range pollers {
		var err error
		pollers[i], err = NewPoller(64, func() { pollers[i].HandTo(pollers[1-i], p.conn, func() { moves.Add(1) }) }, func() {})
		require.NoError(t, err)
	}
	p.poller.reading.Lock()
	p.poller.HandTo(pollers[0], p.conn, func() {})
	p.poller.reading.Unlock()

	sent := make([]byte, 200_000)
	_, _ = rand.Read(sent)
	_, err := p.far.Write(sent)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return bytes.Equal(sent, p.seen.bytes()) }, maxWait, time.Millisecond)
	require.Greater(t, moves.Load(), int64(len(sent)/64))

	require.NoError(t, p.rawFar.Close())
	p.seen.awaitClosed(t)
	for _, poller := range pollers {
		require.Eventually(t, func() bool { return poller.Len() == 0 }, maxWait, time.Millisecond)
		poller.Close()
	}
}
