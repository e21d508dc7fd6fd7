package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
)

// A leader serves a space only with its quota, caps and pauses. An emptied space has those from its start, under an ID
// that a caller may learn before this node does. So a call that depends on them waits until this node knows the ID.

type settings struct {
	// view is the catalog that has been followed.
	view *topology.View
	// early are the calls that wait for a later one, or for the size of a space with a quota, in order of arrival.
	early []*call
}

func (l *leader) followSettings() {
	s, view := &l.settings, l.host.links.View()
	if view == s.view {
		return
	}
	s.view = view
	l.followCaps(view)
	l.followPauses()
	l.followQuotas()
	l.serveEarlyCalls()
}

func (l *leader) serveEarlyCalls() {
	early := l.settings.early
	l.settings.early = nil
	for _, c := range early {
		if !c.endsIfWithdrawn() {
			l.serveCall(c)
		}
	}
}

func (l *leader) lacksSettingsFor(c *call) bool {
	view := l.settings.view
	switch c.Kind {
	case command.KindOut, command.KindUpdate, command.KindTry, command.KindBeginPut, command.KindPutPiece, command.KindReserveJob:
		return view.Precedes(c.Space)
	case command.KindDrop:
		return l.host.AllowsDrop != nil && !l.host.AllowsDrop(c.Command.(*command.Drop).Space)
	case command.KindShip:
		target, _ := c.growth()
		return view.Precedes(target)
	default:
		return c.lease != nil && view.Precedes(c.Space)
	}
}

func (l *leader) awaitSettings(c *call) {
	c.allowWithdrawal()
	l.settings.early = append(l.settings.early, c)
}

func (l *leader) tickSettings() {
	l.followSettings()
	l.settings.early = slices.DeleteFunc(l.settings.early, (*call).endsIfWithdrawn)
}

// allowWithdrawal is for a call that waits before it is served. Only one that may go on to wait for a match needs that.
func (c *call) allowWithdrawal() {
	if c.Kind == command.KindUpdate && !c.holdsRoomOnly || c.Kind == command.KindShip || c.Kind == command.KindTake || c.Kind == command.KindReserveJob {
		c.ticket.Await(c)
	}
}

func (c *call) endsIfWithdrawn() bool {
	if c.withdrawn {
		c.answer(command.Outcome{Status: command.Cancelled})
	}
	return c.withdrawn
}
