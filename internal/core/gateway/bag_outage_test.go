package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestABagsSettingOutlastsASilentCatalog(t *testing.T) {
	r, asks := newRig(t, wire.LatestVersion), 0
	r.catalog = func(string) error {
		if asks++; asks == 1 {
			return errcode.New(errcode.OutcomeUnknown, errcode.CatalogSilent)
		}
		return nil
	}
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpSetBag, Pattern: encode("job", tuple.Int), Body: []byte(`{"width":"ordered"}`)})
	require.True(t, w.expectReply().Move)
	require.Equal(t, 2, asks)
}

func TestASettingThatArrivesCancelledDoesNotRun(t *testing.T) {
	for _, request := range []wire.Request{
		{Op: wire.OpSetBag, Pattern: encode("job", tuple.Int), Body: []byte(`{"width":"ordered"}`)},
		{Op: wire.OpAdmin, Name: admin.Unpause, Body: []byte(`{"name":"default"}`)},
		{Op: wire.OpAdmin, Name: admin.SetSpace, Body: []byte(`{"name":"default","share":2}`)},
	} {
		r, asks := newRig(t, wire.LatestVersion), 0
		r.catalog = func(string) error {
			asks++
			return nil
		}
		w := r.connect(1)
		request.Cancel = true
		w.send(request)
		require.Equal(t, string(errcode.OutcomeUnknown), w.expectReply().Code)
		require.Zero(t, asks)
	}
}

// The age of a request is negative once its client has been advised to move, and some delays go by that age.
func TestATimerWithANegativeDelayRuns(t *testing.T) {
	r, hasRun := newRig(t, wire.LatestVersion), false
	r.gateway.Later(-time.Second, func() { hasRun = true })
	r.pass(time.Second)
	require.True(t, hasRun)
}
