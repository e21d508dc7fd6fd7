package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
)

// A leader serves a space only with its quota, caps and pauses. An emptied space has those from its start, under an ID
// that a caller may learn before this node does. So a call that depends on them waits until this node knows the ID.
// A new leader's catalog may also lack a confirmed quota, so such calls wait for the version that the shard has logged for their space.

type settings struct {
	// view is the catalog that has been followed.
	view *topology.View
	// needed has the logged versions that were ahead of this node's catalog when it began to lead, by space.
	needed map[uint64]uint64
	// early are the calls that wait for a later one, or for the size of a space with a quota, in order of arrival.
	early []*call
}

func (l *leader) followSettings() {
	s, view := &l.settings, l.term.Links.View()
	if view == s.view {
		return
	}
	s.view = view
	l.caps.FollowCaps(view)
	l.match.FollowPauses()
	l.followQuotas()
	l.serveEarlyCalls()
}

func (l *leader) serveEarlyCalls() {
	early := l.settings.early
	l.settings.early = nil
	for _, c := range early {
		if !c.EndsIfWithdrawn() {
			l.serveCall(c)
		}
	}
}

func (l *leader) inheritSettings() {
	l.settings.needed = map[uint64]uint64{}
	for _, pause := range l.machine.Pauses() {
		if view := l.term.Links.View(); view != nil && pause.Cluster == view.ClusterID && pause.Catalog > view.Version {
			l.settings.needed[pause.Space] = pause.Catalog
		}
	}
}

func (s *settings) areOldFor(space uint64) bool {
	return s.view.Precedes(space) || len(s.needed) > 0 && s.view.Version < s.needed[space]
}

func (l *leader) lacksSettingsFor(c *call) bool {
	s := &l.settings
	switch {
	case c.Kind.NeedsSettings():
		return s.areOldFor(command.OwnSpace(c.Space))
	case c.Kind == command.KindDrop:
		return l.host.AllowsDrop != nil && !l.host.AllowsDrop(c.Command.(*command.Drop).Space)
	case c.Kind == command.KindShip:
		target, _ := c.growth()
		return s.areOldFor(target)
	default:
		return c.Lease != nil && s.areOldFor(c.Space)
	}
}

func (l *leader) awaitSettings(c *call) {
	c.allowWithdrawal()
	l.settings.early = append(l.settings.early, c)
}

func (l *leader) tickSettings() {
	l.followSettings()
	l.settings.early = slices.DeleteFunc(l.settings.early, (*call).EndsIfWithdrawn)
}

// allowWithdrawal is for a call that waits before it is served. Only one that may go on to wait for a match needs that.
func (c *call) allowWithdrawal() {
	if c.Kind == command.KindUpdate && !c.holdsRoomOnly || c.Kind == command.KindShip || c.Kind == command.KindTake || c.Kind == command.KindReserveJob {
		c.Ticket.Await(c)
	}
}

func (l *leader) startSettings() {
	l.followQuotas()
	l.inheritSettings()
	l.match.InheritPauses()
}
