package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pathRig probes a path whose echoes take a millisecond.
type pathRig struct {
	path
	now              time.Duration
	sentAll, lostAll uint32
}

func (r *pathRig) step(answered bool, sent, lost int) {
	r.now, r.sentAll, r.lostAll = r.now+heartbeatGap, r.sentAll+uint32(sent), r.lostAll+uint32(lost)
	r.probe(r.now, r.sentAll, r.lostAll)
	if answered {
		r.echo(&Timing{SentAt: int64(r.now)}, r.now+time.Millisecond, heartbeatGap)
	}
}

func TestOnlyLastingTroubleMakesAPathSlow(t *testing.T) {
	for name, c := range map[string]struct {
		interval func(r *pathRig, i int)
		slow     bool
	}{
		"a tenth is lost":        {func(r *pathRig, _ int) { r.step(true, 100, 10) }, true},
		"a hundredth is lost":    {func(r *pathRig, _ int) { r.step(true, 100, 1) }, false},
		"resends prove needless": {func(r *pathRig, i int) { r.step(true, 3, 1-i%2*2) }, false},
		"echoes are overdue":     {func(r *pathRig, _ int) { r.step(false, 100, 0) }, true},
		"one burst is lost":      {func(r *pathRig, i int) { r.step(true, 100, 100*max(1-i, 0)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			var r pathRig
			for range timedTrips {
				r.step(true, 100, 0)
			}
			for i := range 6 {
				c.interval(&r, i)
			}
			r.step(true, 100, 0)
			require.Equal(t, c.slow, r.figure() >= slowMargin)
			for range 32 {
				r.step(true, 100, 0)
			}
			require.Equal(t, time.Millisecond, r.figure())
		})
	}
}
