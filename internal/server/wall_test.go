package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWallIsTheCalendarTimeAtNow(t *testing.T) {
	l := newLoop(&Config{Wall: time.Now}, nil)
	l.started = l.started.Add(-time.Hour) // the node has been opening its folder since then
	require.WithinDuration(t, l.started, l.Wall(), time.Millisecond)
	now := l.readClock()
	require.WithinDuration(t, l.started.Add(now), l.Wall(), time.Millisecond)
}
