package sim

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// setting makes the request that names a version.
type setting func(admin.Version) wire.Request

func pauseSetting(command, space string, pattern []byte) setting {
	return func(version admin.Version) wire.Request {
		body, _ := json.Marshal(admin.PauseChange{Name: space, Pattern: pattern, Version: version}) // plain data
		return wire.Request{Op: wire.OpAdmin, Name: command, Body: body}
	}
}

func bagSetting(space uint64, pattern []byte, choice admin.BagChoice) setting {
	return func(version admin.Version) wire.Request {
		choice.Version = version
		body, _ := json.Marshal(choice) // plain data
		return wire.Request{Op: wire.OpSetBag, Space: space, Pattern: pattern, Body: body}
	}
}

func (c *client) readVersion(t *world.Task) admin.Version {
	var found []admin.Space
	_ = json.Unmarshal(c.admin(t, admin.ListSpaces, admin.SpaceQuery{Name: admin.DefaultSpace}), &found) // a bad reply panics below
	return found[0].Version
}

// set makes a setting as the libraries do.
func (c *client) set(t *world.Task, request setting) *wire.Reply {
	for {
		reply := c.do(t, request(c.readVersion(t)))
		if reply.Code != string(errcode.Conflict) {
			return reply
		}
		c.s.counts["settings that read their version again"]++
	}
}

// abandonSetting reads the version for a setting and dies. Its node gets the request after the delay, and the hang-up later still.
func (s *simulation) abandonSetting(t *world.Task, request setting, delay time.Duration) {
	c := s.newClient()
	version := c.readVersion(t)
	holdUp := func(duration time.Duration) {
		if c.conn != nil {
			c.conn.up = max(c.conn.up, s.Now()) + duration
		}
	}
	holdUp(delay)
	c.start(request(version), forever)
	holdUp(time.Second)
	c.die()
	s.counts["settings abandoned"]++
}
