package sim

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// A token is a setting. The first node holds its creation until it is healed, by when the client has
// got that through another node, and the token has been revoked.
func TestATokenChangeThatWasSentToTwoNodesRunsOnce(t *testing.T) {
	onCluster(t, 3, 1, func(s *simulation, task *world.Task) {
		valid, revoked := admin.Setting{Key: "token/ada", Value: "valid"}, admin.Setting{Key: "token/ada", Value: "revoked"}
		body, _ := json.Marshal(valid) // plain data
		create := wire.Request{Op: wire.OpAdmin, Name: admin.PutSetting, Body: body}
		first := s.newClientAt(s.servers[3])
		second := &client{s: s, id: first.id, only: s.servers[0]}
		second.watch()
		heal := s.Net.Isolate(s.servers[3].Machine)
		held := first.start(create, forever)
		second.must(task, create)
		second.admin(task, admin.PutSetting, revoked)
		heal()
		held.wait(task)
		var settings []admin.Setting
		_ = json.Unmarshal(second.admin(task, admin.ListSettings, nil), &settings) // a bad reply fails below
		if !slices.Contains(settings, revoked) {
			s.Failf("a revoked token came back: %+v", settings)
		}
	})
}
