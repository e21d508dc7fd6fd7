package cluster

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/backup"
	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	askRepeatGap = 200 * time.Millisecond
	askTimeout   = 5 * time.Second
	// directAsks is how often an ask is sent before it also goes through other nodes.
	directAsks = 2
	// maxAsks bounds the changes in flight, and the callers that wait for a status.
	maxAsks = 1024
	// maxReads bounds the reads in flight.
	maxReads = 4
)

// asks is this node's requests to the catalog's leader.
type asks struct {
	lastID uint64
	open   []*openAsk
	// reads counts those in flight. Callers that come meanwhile need a later one, which begins when one ends or at a tick.
	reads int
	// reading are the callers of those reads, and waiting those of the next. Both have the oldest first.
	reading, waiting []syncCaller
}

// syncCaller has a deadline of its own, since its wait for an earlier read counts too.
type syncCaller struct {
	deadline time.Duration
	done     func(error)
	// lastAsk is the last that began before its call.
	lastAsk uint64
}

type openAsk struct {
	ask
	sentTo           NodeID
	sends            int
	sentAt, deadline time.Duration
	// answer waits until this node's copy has reached its version.
	answer *answer
	done   func(catalog.Space, error)
}

var (
	errNotJoined = errcode.New(errcode.Unavailable, "this node has not joined a cluster yet")
	errBusy      = errcode.New(errcode.Overloaded, "too many administrative commands are in progress on this node")
)

// Sync calls done once View is at least as new as the catalog was at this call,
// or with an error after a few seconds.
func (c *Cluster) Sync(done func(error)) {
	if c.state == nil {
		done(errNotJoined)
		return
	}
	c.asks.waiting = append(c.asks.waiting, syncCaller{c.awake + askTimeout, done, c.asks.lastID})
	if c.asks.reads == 0 {
		c.startSync()
	}
}

// startSync begins a read if callers wait for one. It serves all who came before it.
func (c *Cluster) startSync() {
	if len(c.asks.waiting) == 0 || c.asks.reads >= maxReads {
		return
	}
	c.asks.reading, c.asks.waiting = append(c.asks.reading, c.asks.waiting...), nil
	c.asks.reads++
	lastAsk := c.asks.lastID
	c.startAsk(nil, func(_ catalog.Space, err error) {
		for len(c.asks.reading) > 0 && c.asks.reading[0].lastAsk <= lastAsk {
			c.asks.endOldestRead(err)
		}
		c.asks.reads--
		c.startSync()
	})
}

func (a *asks) endOldestRead(err error) {
	done := a.reading[0].done
	a.reading[0], a.reading = syncCaller{}, a.reading[1:]
	done(err)
}

func (c *Cluster) startAsk(change *catalog.Change, done func(catalog.Space, error)) {
	c.asks.lastID++
	a := &openAsk{ask: ask{ID: c.asks.lastID, Version: c.state.Version, Change: change}, deadline: c.awake + askTimeout, done: done}
	c.asks.open = append(c.asks.open, a)
	c.sendAsk(a)
}

func (c *Cluster) sendAsk(a *openAsk) {
	if !a.Change.IsChoice() { // See choices.go.
		a.Version = c.state.Version
	}
	a.sentTo, a.sentAt = c.catalogLeader(), c.awake
	if a.sentTo != 0 {
		c.post(a.sentTo, envelope.Ask, &a.ask)
	}
	// The leader may keep its majority and still be out of this node's reach.
	a.sends++
	if a.sends > directAsks {
		relayed := a.ask
		relayed.Origin = uint64(c.me.ID)
		for _, relay := range c.detours() {
			if relay != a.sentTo {
				c.post(relay, envelope.Ask, &relayed)
			}
		}
	}
}

func (c *Cluster) onAnswer(m *answer) {
	if origin := NodeID(m.Origin); origin != 0 && origin != c.me.ID {
		c.post(origin, envelope.Answer, m)
		return
	}
	c.onNews(&m.News)
	for _, a := range c.asks.open {
		if a.ID == m.ID {
			a.answer = m
		}
	}
	c.finishAsks()
}

func (c *Cluster) tickAsks() {
	for _, a := range c.asks.open {
		if late := c.awake-a.sentAt >= askRepeatGap; late || a.sentTo != c.catalogLeader() {
			c.Refresh(c.state.OwnGroup())
			c.sendAsk(a)
		}
	}
	c.finishAsks()
	for len(c.asks.reading) > 0 && c.awake >= c.asks.reading[0].deadline {
		c.asks.endOldestRead(errcode.New(errcode.Timeout, errcode.CatalogSilent))
	}
	c.startSync()
}

func (c *Cluster) finishAsks() {
	var ended []*openAsk
	c.asks.open = slices.DeleteFunc(c.asks.open, func(a *openAsk) bool {
		over := a.answer != nil && a.answer.News.Version <= c.state.Version || c.awake >= a.deadline
		if over {
			ended = append(ended, a)
		}
		return over
	})
	for _, a := range ended {
		switch answered := a.answer != nil && a.answer.News.Version <= c.state.Version; {
		case answered && a.answer.Code == "":
			a.done(a.answer.Space, nil)
		case answered:
			a.done(catalog.Space{}, &errcode.Error{Code: errcode.Code(a.answer.Code), Message: a.answer.Message})
		case a.Change == nil:
			a.done(catalog.Space{}, errcode.New(errcode.Timeout, errcode.CatalogSilent))
		default:
			a.done(catalog.Space{}, errcode.New(errcode.OutcomeUnknown, "the change may or may not have been made, and is safe to repeat: "+errcode.CatalogSilent))
		}
	}
}

// Admin runs a command of package admin, other than ListBags. Errors are *errcode.Error.
// DropSpace and EmptySpace change the catalog only. The body's key "request" is a catalog.Change.Request.
func (c *Cluster) Admin(command string, body []byte, done func(reply []byte, err error)) {
	reply := func(value any, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(json.Marshal(value))
	}
	switch {
	case c.state == nil:
		reply(nil, errNotJoined)
	case len(c.asks.open) >= maxAsks || len(c.surveyor.waiting) >= maxAsks:
		reply(nil, errBusy)
	case command == admin.GetStatus:
		c.status(func(status *admin.Status) { reply(status, nil) })
	case command == admin.ListSpaces:
		c.Sync(func(err error) { reply(c.View().Spaces(), err) })
	case command == admin.ListSettings:
		c.Sync(func(err error) { reply(c.View().Settings(), err) })
	case command == admin.ListMembers:
		c.Sync(func(err error) { reply(c.listMembers(), err) })
	case command == admin.GetReplicas:
		c.Sync(func(err error) {
			reply(admin.ReplicaCount{Replicas: c.state.WantedReplicas(), Resizing: c.state.Resizing(), Version: admin.Version(c.state.Version)}, err)
		})
	case backup.IsCommand(command):
		c.backups.Command(command, body, done)
	case command == admin.VouchNode:
		reply(struct{}{}, c.vouch(body))
	case command == admin.CatchUpNode:
		reply(struct{}{}, c.allowCatchingUp())
	case command == admin.RebuildCatalog:
		reply(nil, errcode.New(errcode.Invalid, admin.UseRecover))
	case admin.IsRecoveryCommand(command):
		c.recoverer.command(command, body, reply)
	default:
		change, err := c.parseChange(command, body)
		if err != nil {
			reply(nil, err)
			return
		}
		if !change.GoesByName() {
			change.Request = 0
		} else if change.Request == 0 {
			change.Request = c.env.Random()
		}
		c.startAsk(change, func(space catalog.Space, err error) {
			if space.ID == 0 {
				reply(struct{}{}, err)
			} else {
				reply(admin.Space(space), err)
			}
		})
	}
}

// vouch takes an operator's word for this node's disk, unless the node knows better.
func (c *Cluster) vouch(body []byte) error {
	var consent admin.Consent
	switch older := c.host.KnownOlder(); {
	case len(body) > 0 && json.Unmarshal(body, &consent) != nil:
		return errcode.New(errcode.Invalid, "the body of %s is malformed", admin.VouchNode)
	case consent.AcceptLoss:
		return errcode.New(errcode.Invalid, admin.UseRecover)
	case c.halted() != nil:
		return errcode.New(errcode.Invalid, "%s", c.halted().Message)
	case c.forked() != "":
		return errcode.New(errcode.Invalid, "this node and %s have confirmed different writes, so one of them runs on a used clone of its disk; stop that one first", c.forked())
	case c.dispute() != "":
		return errcode.New(errcode.Invalid, "%s", c.dispute())
	case older > 0:
		return errcode.New(errcode.Invalid, "this node's data folder is known to be damaged or out of date, so %d of its replicas may lack "+
			"confirmed writes. Start the missing nodes, which have them. If their disks are gone for good, restore a backup, "+
			"or give up those writes with `shardline recover`", older)
	case c.gate.WouldShutOut():
		return errcode.New(errcode.Invalid, "this node's folder was copied or moved, and going on now would shut out nodes that some shards need. "+
			"Start those nodes, and vouch again if `shardline status` asks for it. If their disks are gone for good, run `shardline recover`")
	}
	c.log.Warn("an operator vouched for this node's disk")
	c.host.Vouch()
	c.gate.Vouch()
	return nil
}

var changeKinds = map[string]catalog.Kind{
	admin.CreateSpace: catalog.CreateSpace, admin.DropSpace: catalog.DropSpace, admin.EmptySpace: catalog.EmptySpace,
	admin.PutSetting: catalog.PutSetting, admin.DeleteSetting: catalog.DeleteSetting, admin.SetBag: catalog.SetBag,
	admin.SetSpace: catalog.SetSpace, admin.Pause: catalog.Pause, admin.Unpause: catalog.Unpause,
	admin.DrainNode: catalog.Drain, admin.RemoveNode: catalog.Remove, admin.SetReplicas: catalog.SetReplicas,
}

func (c *Cluster) parseChange(command string, body []byte) (*catalog.Change, *errcode.Error) {
	kind, ok := changeKinds[command]
	if !ok {
		return nil, errcode.New(errcode.Invalid, "there is no administrative command %.64q", command)
	}
	var fields struct {
		admin.Space
		admin.SettingChange
		admin.NodeRef
		Replicas int    `json:"replicas"`
		Request  uint64 `json:"request"`
	}
	if err := json.Unmarshal(body, &fields); err != nil {
		return nil, errcode.New(errcode.Invalid, "the body of %s is malformed: %v", command, err)
	}
	change := &catalog.Change{Kind: kind, Request: fields.Request}
	if change.IsChoice() && c.version() >= wire.Version6 {
		change.Seen = uint64(fields.Version)
	}
	switch kind {
	case catalog.CreateSpace:
		change.Space = &catalog.Space{Name: fields.Name, Keys: fields.Keys}
		return change, change.Space.Check()
	case catalog.Pause, catalog.Unpause:
		return change, c.parsePause(body, change)
	case catalog.SetSpace:
		return change, c.parseSpaceChange(body, change)
	case catalog.SetBag:
		bag, err := c.parseChoice(body)
		change.Bag = bag
		return change, err
	case catalog.SetReplicas:
		if change.Replicas = fields.Replicas; c.version() < wire.Version6 {
			return nil, errcode.New(errcode.Version, "the number of replicas can change once every node runs release 0.6")
		}
	case catalog.DropSpace, catalog.EmptySpace:
		change.Space = &catalog.Space{ID: fields.ID}
	case catalog.PutSetting, catalog.DeleteSetting:
		change.Setting = (*catalog.Setting)(&fields.Setting)
		size := 0
		for _, given := range fields.Given {
			change.Given = append(change.Given, catalog.Setting(given))
			size += catalog.Setting(given).Msgsize()
		}
		if size > 4*limits.SettingBytes {
			return nil, errcode.New(errcode.TooLarge, "the given settings of %s take %d bytes, which is too many", command, size)
		}
		return change, cmp.Or(change.Setting.Check(), c.checkBackupMark(fields.Setting))
	default:
		const longestAddr = 300
		if len(fields.Addr) > longestAddr {
			return nil, errcode.New(errcode.Invalid, "%d bytes are too long for a node's address", len(fields.Addr))
		}
		id, err := strconv.ParseUint(fields.Node, 16, 64)
		if fields.Node != "" && (err != nil || id == 0) {
			return nil, errcode.New(errcode.Invalid, "%.64q is neither a node's host:port nor its ID", fields.Node)
		}
		change.Member = &catalog.Member{ID: id, Addr: fields.Addr}
	}
	return change, nil
}
