package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
)

func TestOnlyClientsInNoHurryGetABeat(t *testing.T) {
	const ms = time.Millisecond
	// A stream is requests of one kind: how many a second, and each one's pause and wait.
	type stream struct {
		rate         int
		away, waited time.Duration
	}
	campaign := []stream{{1400, 1400 * ms, 5 * ms}, {1400, 0, ms}}
	for name, test := range map[string]struct {
		streams []stream
		beat    bool
	}{
		"long jobs":                 {campaign, true},
		"long jobs and a collector": {append([]stream{{500, 0, 2 * ms}}, campaign...), true},
		"a queue at a hot tuple":    {append([]stream{{300, 0, 1000 * ms}}, campaign...), false},
		"a lone worker":             {[]stream{{1000, 0, ms}}, false},
		"a few short jobs":          {[]stream{{1000, 20 * ms, 3 * ms}}, false},
		"a trickle":                 {[]stream{{100, time.Hour, ms}}, false},
		"more than one core serves": {[]stream{{50_000, 200 * ms, 5 * ms}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var d demand
			var beat bool
			for range 100 {
				for _, s := range test.streams {
					for range s.rate / int(time.Second/env.TickInterval) {
						d.noteRequest(s.away)
						d.noteAnswer(s.waited)
					}
				}
				beat = d.tick()
			}
			require.Equal(t, test.beat, beat)
			require.Equal(t, test.streams[0].rate > maxBeatRate, d.readGap() > 0)
			for range 50 {
				beat = d.tick()
			}
			require.False(t, beat, "the beat outlasts its clients")
		})
	}
}
