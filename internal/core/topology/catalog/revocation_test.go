package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAFullCatalogStillTakesARevocation(t *testing.T) {
	put := func(key, value string) Change {
		return Change{Kind: PutSetting, Setting: &Setting{Key: key, Value: value}}
	}
	var filling []Change
	for _, size := range []int{60000, 600, 0} {
		for i := range limits.CatalogBytes/60000 + 100 {
			filling = append(filling, put(fmt.Sprint(size, i), strings.Repeat("x", size)))
		}
	}
	s, _ := apply(t, three(), filling...)
	revoke := put("token/worker", `{"name":"worker","hides":["`+strings.Repeat("0", 64)+`"]}`)
	_, results := apply(t, s, revoke)
	require.NotNil(t, results[0].Err, "replicas of an older release refuse it, so all must")

	_, results = apply(t, s, Change{Kind: Raise, ClusterVersion: wire.Version3}, revoke, put("token/ada", `{"name":"ada","hash":"00"}`))
	require.Nil(t, results[1].Err)
	require.NotNil(t, results[2].Err)
}
