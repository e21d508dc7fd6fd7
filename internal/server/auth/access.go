package auth

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Limited reports whether the token may use only some spaces.
func (g *Grant) Limited() bool { return len(g.Spaces) > 0 }

// Operator reports whether the token may manage nodes and tokens.
func (g *Grant) Operator() bool { return g.Role == Admin && !g.Limited() }

func (g *Grant) mayWrite() bool { return g.Role == ReadWrite || g.Role == Admin }

// ShowHeld returns a page of claims as the token may see it: without their secrets, unless it may end claims.
func (g *Grant) ShowHeld(reply *wire.Reply) *wire.Reply {
	if g.mayWrite() {
		return reply
	}
	shown := *reply
	shown.Held = slices.Clone(reply.Held)
	for i := range shown.Held {
		shown.Held[i].Secret = 0
	}
	return &shown
}

// Check returns nil if the token allows r. An error with the code errcode.NoSpace means
// that catalog does not know r's space, so a newer one may give another answer. Check may
// replace r's body with one that has the same meaning.
func (g *Grant) Check(r *wire.Request, catalog Catalog) error {
	switch {
	case r.Op == wire.OpPing && len(r.Body) == 0:
		return nil
	case r.Op == wire.OpSpace:
		return g.checkName(r.Name)
	case r.Op == wire.OpAdmin:
		return g.checkAdmin(r, catalog)
	case r.Op == wire.OpSetBag && g.Role != Admin:
		return errcode.New(errcode.Forbidden, "a bag's settings need an admin token, and %q is %s", g.Name, g.Role)
	case (r.Op.Writes() || r.Op == wire.OpPing || r.Op == wire.OpLinkStage || r.Op == wire.OpAnnounce || r.Op == wire.OpAskTurn) && !g.mayWrite():
		return g.errReadOnly()
	case r.IsInquiry(): // It concerns only the client's own request.
		return nil
	case r.ToSpace != 0:
		return cmp.Or(g.checkID(r.Space, catalog), g.checkID(r.ToSpace, catalog))
	default:
		return g.checkID(r.Space, catalog)
	}
}

// CheckUse is the part of Check that needs only an operation and the name of its space, if it has one.
func (g *Grant) CheckUse(op wire.Op, space string) error {
	switch {
	case op.Writes() && !g.mayWrite():
		return g.errReadOnly()
	case space != "":
		return g.checkName(space)
	}
	return nil
}

func (g *Grant) errReadOnly() error {
	return errcode.New(errcode.Forbidden, "the token %q is read-only", g.Name)
}

func (g *Grant) checkName(space string) error {
	if g.Limited() && !slices.Contains(g.Spaces, space) {
		return errcode.New(errcode.Forbidden, "the token %q may use only the spaces %q", g.Name, g.Spaces)
	}
	return nil
}

func (g *Grant) checkID(id uint64, catalog Catalog) error {
	if !g.Limited() {
		return nil
	}
	space, ok := catalog.SpaceByID(id)
	if !ok {
		return errcode.New(errcode.NoSpace, "the space does not exist, or was dropped or emptied")
	}
	return g.checkName(space.Name)
}

// checkAdmin leaves commands that it does not know to operators.
func (g *Grant) checkAdmin(r *wire.Request, catalog Catalog) error {
	if g.Operator() {
		if r.Name == admin.PutSetting {
			r.Body = dateChange(r.Body)
		}
		return nil
	}
	switch r.Name {
	case admin.GetStatus, admin.ListBags, admin.ListSpaces, admin.GetBackups:
		return nil
	case admin.Pause, admin.Unpause:
		return g.checkPause(r)
	case admin.CreateSpace, admin.DropSpace, admin.EmptySpace:
		if g.Role != Admin {
			return errcode.New(errcode.Forbidden, "%s needs an admin token, and %q is %s", r.Name, g.Name, g.Role)
		}
		var space admin.Space
		if err := json.Unmarshal(r.Body, &space); err != nil {
			return errcode.New(errcode.Invalid, "%s: %v", r.Name, err)
		}
		// Two readers can differ over repeated or miscased keys, so only what is checked here goes on.
		r.Body, _ = json.Marshal(space) // It was just decoded.
		if r.Name == admin.CreateSpace {
			return g.checkName(space.Name)
		}
		if err := g.checkName(space.Name); space.Name != "" && err != nil { // a drop may go by the name too
			return err
		}
		if r.Name == admin.DropSpace && hasQuota(space.ID, space.Name, catalog) { // A new space of its name would have none.
			return errcode.New(errcode.Forbidden, "only an admin token that is not limited to spaces may drop a space with a quota; empty it instead")
		}
		// A resend names the ID that its first copy has retired. It can reach only that ID's heir, or the space of its name.
		if heir, emptied := catalog.Heir(space.ID, ""); emptied {
			return g.checkID(heir, catalog)
		} else if space.Name != "" && catalog.WasSpace(space.ID) {
			return nil
		}
		return g.checkID(space.ID, catalog)
	default:
		return errcode.New(errcode.Forbidden, "%.64s needs an admin token that is not limited to spaces", r.Name)
	}
}

func (g *Grant) checkPause(r *wire.Request) error {
	var change admin.PauseChange
	if !g.mayWrite() {
		return g.errReadOnly()
	} else if err := json.Unmarshal(r.Body, &change); err != nil {
		return errcode.New(errcode.Invalid, "%s: %v", r.Name, err)
	}
	r.Body, _ = json.Marshal(change) // Only what is checked here goes on.
	return g.checkName(change.Name)
}

// hasQuota is for the space that a drop would reach.
func hasQuota(id uint64, name string, catalog Catalog) bool {
	if heir, emptied := catalog.Heir(id, name); emptied {
		id = heir
	}
	space, _ := catalog.SpaceByID(id)
	return space.MaxBytes > 0
}

// Show returns an admin command's reply as the token may see it: without other
// spaces, and with the first tokens, which the catalog does not hold.
func (n *Node) Show(g *Grant, command string, body []byte, catalog Catalog) []byte {
	hidden := func(id uint64) bool { return g.checkID(id, catalog) != nil }
	switch {
	case command == admin.ListSettings && g.Operator():
		return rewrite(body, n.addFirstTokens)
	case !g.Limited(), command == admin.GetBackups:
		return body
	case command == admin.GetStatus: // advice may name any space
		return rewrite(body, func(status *admin.Status) { status.Advice = nil })
	case command == admin.ListBags:
		return rewrite(body, func(all *admin.Bags) {
			all.Bags = slices.DeleteFunc(all.Bags, func(b admin.Bag) bool { return hidden(b.Space) })
			all.Fleets = slices.DeleteFunc(all.Fleets, func(f admin.Fleet) bool { return hidden(f.Space) })
			all.Bills = slices.DeleteFunc(all.Bills, func(b admin.Bill) bool { return hidden(b.Space) })
			all.Loads = slices.DeleteFunc(all.Loads, func(l admin.Load) bool { return hidden(l.Space) })
			all.Blocked = slices.DeleteFunc(all.Blocked, func(b admin.Blocked) bool { return hidden(b.Space) })
		})
	case command == admin.ListSpaces:
		return rewrite(body, func(spaces *[]admin.Space) {
			*spaces = slices.DeleteFunc(*spaces, func(s admin.Space) bool { return g.checkName(s.Name) != nil })
		})
	default:
		// Even here nothing passes but what the right reply could hold.
		return rewrite(body, func(*admin.Space) {})
	}
}

func (n *Node) addFirstTokens(settings *[]admin.Setting) {
	for _, record := range n.validFirstTokens(Records(*settings)) {
		*settings = append(*settings, record.Setting())
	}
}

// rewrite returns nothing for a body that is not a T.
func rewrite[T any](body []byte, change func(*T)) []byte {
	var value T
	if json.Unmarshal(body, &value) != nil {
		return nil
	}
	change(&value)
	body, _ = json.Marshal(value) // it was just decoded
	return body
}
