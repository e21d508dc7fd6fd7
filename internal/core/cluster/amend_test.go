package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestSettingsAreAmendedBeforeTheVersionRises(t *testing.T) {
	config := oldCluster
	config.AmendSetting = func(setting admin.Setting) admin.Setting { return admin.Setting{Key: setting.Key, Value: "amended"} }
	r := found(t, 3, config)
	require.NoError(t, r.admin(r.nodes[0], admin.PutSetting, admin.Setting{Key: "key", Value: "old"}, nil))
	for _, n := range r.nodes {
		n.runProgram(wire.LatestVersion)
	}
	r.awaitRaise()
	value, _ := r.nodes[1].View().Setting("key")
	require.Equal(t, "amended", value)
}
