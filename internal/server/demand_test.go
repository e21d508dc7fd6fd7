package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
)

func TestOnlyClientsInNoHurryAreReadInRounds(t *testing.T) {
	const ms = time.Millisecond
	// A stream is requests of one kind: how many a second, and each one's pause and wait.
	type stream struct {
		rate         int
		away, waited time.Duration
	}
	campaign := []stream{{1400, 1400 * ms, 5 * ms}, {1400, 0, ms}}
	for name, test := range map[string]struct {
		streams []stream
		gap     time.Duration
	}{
		"long jobs":                 {streams: campaign, gap: leisureGap},
		"long jobs and a collector": {streams: append([]stream{{500, 0, 2 * ms}}, campaign...), gap: leisureGap},
		"a queue at a hot tuple":    {streams: append([]stream{{300, 0, 1000 * ms}}, campaign...)},
		"a lone worker":             {streams: []stream{{1000, 0, ms}}},
		"a few short jobs":          {streams: []stream{{1000, 20 * ms, 3 * ms}}},
		"a trickle":                 {streams: []stream{{100, time.Hour, ms}}},
		"more than one core serves": {streams: []stream{{50_000, 200 * ms, 5 * ms}}, gap: leisureGap},
		"many short jobs":           {streams: []stream{{50_000, 40 * ms, 5 * ms}}, gap: mostReadGap},
		"many very short jobs":      {streams: []stream{{50_000, 8 * ms, 2 * ms}}, gap: ms / 2},
		"a few quick readers":       {streams: []stream{{50_000, 0, ms / 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			var d demand
			for range 100 {
				for _, s := range test.streams {
					for range s.rate / int(time.Second/env.TickInterval) {
						d.noteRequest(s.away)
						d.noteAnswer(s.waited)
					}
				}
				d.tick()
			}
			require.InDelta(t, test.gap, d.readGap(), float64(test.gap)/100)
			for range 50 {
				d.tick()
			}
			require.Zero(t, d.readGap(), "the gap outlasts its clients")
		})
	}
}
