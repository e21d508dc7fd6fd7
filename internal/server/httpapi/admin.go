package httpapi

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// admin runs a command of package admin. Either request or reply may be nil.
func (x *exchange) admin(command string, request, reply any) (err error) {
	call := wire.Request{Op: wire.OpAdmin, Name: command}
	if request != nil {
		if call.Body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(x.r.Context(), limits.HTTPTimeout)
	defer cancel()
	answer, err := x.session.Call(ctx, &call)
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(answer.Body, reply)
}

// reply sends value, unless err is set.
func (x *exchange) reply(value any, err error) error {
	if err == nil {
		_ = write(x.w, http.StatusOK, value) // the client has left
	}
	return err
}

func serveStatus(x *exchange) error {
	var status json.RawMessage
	err := x.admin(admin.GetStatus, nil, &status)
	return x.reply(status, err)
}

// serveTargets lists the nodes for Prometheus' HTTP discovery. Those that are down stay, so that they raise an alert.
func serveTargets(x *exchange) error {
	var status admin.Status
	err := x.admin(admin.GetStatus, nil, &status)
	addrs := []string{}
	for _, node := range status.Nodes {
		addrs = append(addrs, node.Addr)
	}
	return x.reply([]object{{"targets": addrs}}, err)
}

func serveSpaces(x *exchange) error {
	var spaces []admin.Space
	err := x.admin(admin.ListSpaces, admin.SpaceQuery{Sizes: true}, &spaces)
	type advised struct {
		admin.Space
		Advice string `json:"advice,omitempty"`
	}
	rows := make([]advised, len(spaces))
	for i, space := range spaces {
		rows[i] = advised{space, space.QuotaAdvice()}
	}
	return x.reply(object{"spaces": rows}, err)
}

// serveSpace gives a space's settings, and the version that a change of them must name.
func serveSpace(x *exchange) error {
	name := x.r.PathValue("space")
	var found []admin.Space
	if err := x.admin(admin.ListSpaces, admin.SpaceQuery{Name: name}, &found); err != nil {
		return err
	}
	switch {
	case len(found) == 0:
		return errcode.New(errcode.Forbidden, "this token may not use the space %.64q", name)
	case found[0].ID == 0:
		return errcode.New(errcode.NoSpace, "there is no space %.64q; make it with: shardline space create", name)
	}
	return x.reply(found[0], nil)
}

func createSpace(x *exchange) error {
	space := admin.Space{Name: x.r.PathValue("space")}
	err := x.readBody(wire.OpAdmin, func(m *members) { m.decode("keys", &space.Keys, `an object such as {"job":1}`) })
	if err == nil {
		err = x.admin(admin.CreateSpace, space, &space)
	}
	return x.reply(space, err)
}

func setSpace(x *exchange) error {
	var space admin.Space
	change := admin.SpaceChange{Name: x.r.PathValue("space")}
	err := x.readBody(wire.OpAdmin, func(m *members) {
		m.decode("max_bytes", &change.MaxBytes, "a whole number")
		m.decode("share", &change.Share, "a whole number")
		change.Version = m.version()
	})
	if err == nil {
		err = x.admin(admin.SetSpace, change, &space)
	}
	return x.reply(space, err)
}

func pause(x *exchange) error   { return x.changePause(admin.Pause) }
func unpause(x *exchange) error { return x.changePause(admin.Unpause) }

func (x *exchange) changePause(command string) error {
	var space admin.Space
	change := admin.PauseChange{Name: x.r.PathValue("space")}
	err := x.readBody(wire.OpAdmin, func(m *members) {
		change.Pattern, change.Version = m.pattern(), m.version()
		change.ForMillis = m.number("for_ms", 1, uint64(limits.Delay.Milliseconds()))
	})
	if err == nil {
		err = x.admin(command, change, &space)
	}
	return x.reply(space, err)
}

func dropSpace(x *exchange) error  { return x.endSpace(admin.DropSpace) }
func emptySpace(x *exchange) error { return x.endSpace(admin.EmptySpace) }

// endSpace goes by the ID that the caller has read, so a request that was delayed cannot delete what was stored after its repeat.
func (x *exchange) endSpace(command string) error {
	// A body such as {"pattern":…} shows that the caller expects less to be deleted.
	if err := x.readBody(wire.OpAdmin, func(*members) {}); err != nil {
		return err
	}
	if err := x.requireSpaceID(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(x.r.Context(), limits.HTTPTimeout)
	defer cancel()
	name := x.r.PathValue("space")
	defer x.session.ForgetSpace(name)
	id, err := x.lookUpSpace(ctx)
	if err != nil {
		return err
	}
	return x.reply(object{}, x.admin(command, admin.Space{ID: id, Name: name}, nil))
}

// located replaces the space ID and encoded pattern of an admin.Bag or admin.Blocked.
type located struct {
	Space   string          `json:"space"`
	Pattern json.RawMessage `json:"pattern"`
	Text    string          `json:"text"`
}

type bag struct {
	located
	Waiting   uint64 `json:"waiting"`
	Claimed   uint64 `json:"claimed"`
	Done      uint64 `json:"done"`
	Parked    uint64 `json:"parked"`
	Removed   uint64 `json:"removed"`
	Dropped   uint64 `json:"dropped"`
	Discarded uint64 `json:"discarded,omitempty"`
	Written   uint64 `json:"written"`
	Failed    uint64 `json:"failed"`
	Error     string `json:"error,omitempty"`
	Delayed   uint64 `json:"delayed,omitempty"`
	admin.Work
	Oldest  []overdueJob `json:"oldest,omitempty"`
	Longest []overdueJob `json:"longest,omitempty"`
	Later   []laterJob   `json:"later,omitempty"`
}

type fleet struct {
	located
	admin.SlotUse
	Tags      map[string]int64   `json:"tags,omitempty"`
	LastError *admin.WorkerError `json:"last_error,omitempty"`
	Advice    []string           `json:"advice,omitempty"`
}

type spaceBill struct {
	Space string `json:"space"`
	bill.Statement
	Advice string `json:"advice,omitempty"`
}

type load struct {
	admin.Load
	Space  string `json:"space"`
	Advice string `json:"advice"`
}

type blocked struct {
	located
	Waiters   uint64 `json:"waiters"`
	AtLeast   bool   `json:"at_least,omitempty"`
	OnlyReads bool   `json:"only_reads,omitempty"`
	Advice    string `json:"advice,omitempty"`
}

func serveBags(x *exchange) error {
	var found admin.Bags
	if err := x.admin(admin.ListBags, admin.BagsQuery{Fleets: x.r.FormValue("fleets") == "true"}, &found); err != nil {
		return err
	}
	var spaces []admin.Space
	if err := x.admin(admin.ListSpaces, nil, &spaces); err != nil {
		return err
	}
	names := map[uint64]string{}
	for _, space := range spaces {
		names[space.ID] = space.Name
	}
	appendPattern := newPrinter(x.r.FormValue("exact") == "true")
	locate := func(space uint64, pattern []byte) (located, bool) {
		name, exists := names[space]
		return located{name, appendPattern(nil, pattern), notation.Text(pattern)}, exists
	}
	reply := struct {
		admin.Bags
		Named   []bag       `json:"bags"`
		Blocked []blocked   `json:"blocked"`
		Loads   []load      `json:"loads"`
		Fleets  []fleet     `json:"fleets,omitempty"`
		Bills   []spaceBill `json:"bills,omitempty"`
	}{found, []bag{}, []blocked{}, []load{}, nil, nil}
	for _, b := range found.Bills {
		if name, ok := names[b.Space]; ok {
			reply.Bills = append(reply.Bills, spaceBill{name, b.Times.Statement(b.Partial), b.Times.SavesAdvice(name)})
		}
	}
	for _, f := range found.Fleets {
		if at, ok := locate(f.Space, f.Pattern); ok {
			reply.Fleets = append(reply.Fleets, fleet{at, f.SlotUse, f.Tags, f.LastError, f.Advice(names[f.Space], found.Bags)})
		}
	}
	for _, l := range found.Loads {
		if name, ok := names[l.Space]; ok {
			reply.Loads = append(reply.Loads, load{l, name, l.Advice()})
		}
	}
	for _, b := range found.Bags {
		if at, ok := locate(b.Space, b.Pattern); ok {
			reply.Named = append(reply.Named, bag{
				at, b.Waiting, b.Claimed, b.Done, b.Parked, b.Removed - b.Moved, b.Dropped, b.Discarded, b.Written, b.Failed, b.Error,
				b.Delayed, b.Work, appendPattern.overdueJobs(b.Oldest), appendPattern.overdueJobs(b.Longest), appendPattern.laterJobs(b.Later),
			})
		}
	}
	stored := mismatch.NewUnfinishedIndex(found.Bags)
	for _, b := range found.Blocked {
		if at, ok := locate(b.Space, b.Pattern); ok {
			advice := stored.Advice(admin.Space{ID: b.Space, Name: at.Space}, tuple.MustParsePattern(b.Pattern))
			reply.Blocked = append(reply.Blocked, blocked{at, b.Waiters, b.AtLeast, b.OnlyReads, advice})
		}
	}
	return x.reply(reply, nil)
}
