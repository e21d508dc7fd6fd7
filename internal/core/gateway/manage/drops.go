package manage

import (
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Dropping or emptying a space has three steps, each safe to repeat. The catalog notes the
// intent in a setting, every shard logs the drop, and the catalog forgets the space and the
// note together. The node that leads shard 0 finishes any drop whose note it finds.

const resumeDropsEvery = uint64(2 * time.Second / env.TickInterval)

// spaceDrop drops or empties a space.
type spaceDrop struct {
	catalogCommand
	room *Room
}

func (o *spaceDrop) Start() {
	var target admin.Space
	if err := json.Unmarshal(o.Body, &target); err != nil {
		o.Fail(err)
		return
	}
	if _, isKnown := o.Gateway.Cluster.View().SpaceByID(target.ID); isKnown { // Each step copes with a space that has ended since.
		o.endSpace(target)
	} else {
		o.AfterSync(func() { o.endSpace(target) })
	}
}

// endSpace takes the three steps for one ID. If an empty retired that ID first, a drop goes on
// to the ID that the space has now. An empty need not: the other one fell within its own call.
func (o *spaceDrop) endSpace(target admin.Space) {
	g := o.Gateway
	body, _ := json.Marshal(target) // plain data
	forget := func() {
		o.ask(o.Name, body, func(reply []byte, err error) {
			switch heir, emptied := g.Cluster.View().Heir(target.ID, target.Name); {
			case err != nil:
				o.Fail(o.inDoubt(err))
			case emptied && o.Name == admin.DropSpace:
				o.endSpace(admin.Space{ID: heir, Name: target.Name})
			case emptied && len(g.Cluster.View().Policy(heir).Jobs) > 0:
				o.enforce(heir, nil, func() { o.room.replyOnceKnown(&o.catalogCommand, reply) })
			default:
				o.room.replyOnceKnown(&o.catalogCommand, reply)
			}
		})
	}
	if _, exists := g.Cluster.View().SpaceByID(target.ID); !exists {
		forget()
		return
	}
	change := admin.SettingChange{Setting: admin.Setting{Key: admin.DropPrefix + strconv.FormatUint(target.ID, 10), Value: o.Name}}
	if o.Name == admin.EmptySpace { // It must not replace the note of a drop.
		change.Given = []admin.Setting{{Key: change.Key}}
	}
	note, _ := json.Marshal(change) // plain data
	o.ask(admin.PutSetting, note, func(_ []byte, err error) {
		switch {
		case err != nil && errcode.From(err).Code == errcode.Overloaded:
			// A note that gave way to another drop's gets this answer if it is logged again after that drop has ended.
			o.AfterSync(func() {
				if _, exists := g.Cluster.View().SpaceByID(target.ID); exists {
					o.Fail(o.inDoubt(err))
				} else {
					forget()
				}
			})
		case err != nil && errcode.From(err).Code != errcode.Exists && errcode.From(err).Code != errcode.TooLarge: // a full catalog needs the drop
			o.Fail(o.inDoubt(err))
		default:
			o.mayHaveRun = true
			callAllShards(g, &command.Drop{Space: target.ID}, o.Call, forget)
		}
	})
}

func callAllShards(g *kernel.Gateway, c command.Command, call func(uint32, command.Command, link.Handler), done func()) {
	pending := g.Cluster.View().Shards
	for shard := range pending {
		call(shard, c, func(*command.Answer) {
			pending--
			if pending == 0 {
				done()
			}
		})
	}
}

// ResumeDrops takes up one noted drop at a time. One that is still running loses nothing by that.
func (g *Room) ResumeDrops() {
	view := g.Cluster.View()
	if g.Ticks()%resumeDropsEvery != 0 || g.resumingDrop || view == nil || !g.Links.Leads(0) {
		return
	}
	for _, note := range view.Settings() {
		number, isNote := strings.CutPrefix(note.Key, admin.DropPrefix)
		id, err := strconv.ParseUint(number, 10, 64)
		_, exists := view.SpaceByID(id)
		if !isNote || err != nil || !exists && !view.WasSpace(id) || note.Value != admin.DropSpace && note.Value != admin.EmptySpace {
			continue
		}
		g.resumingDrop = true
		call := func(shard uint32, c command.Command, handler link.Handler) { g.Links.Call(shard, c, handler) }
		callAllShards(g.Gateway, &command.Drop{Space: id}, call, func() {
			body, _ := json.Marshal(admin.Space{ID: id}) // plain data
			g.Cluster.Admin(note.Value, body, func([]byte, error) { g.resumingDrop = false })
		})
		return
	}
}
