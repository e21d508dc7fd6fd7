package command

import "github.com/shardline/shardline/internal/protocol/wire"

// These need cluster version 3. See machine/moves/shipments.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Ship Abandon Arrivals Announcement

// Ship is a move to another space. The leader logs it as a Take whose Pick has the number of its shipment as its Secret.
type Ship struct {
	Take
	// StopsAtLoads has it end with FromLoad, in place of a batch that may hold a load's numbered jobs.
	StopsAtLoads bool
}

// Abandon is logged, and withdraws a shipment's announcements.
type Abandon struct {
	Shipment uint64
	// Expecter is set by a shard that has long expected the shipment in Space. Only one that its source has forgotten is then withdrawn.
	Expecter *uint32
	Space    uint64
}

// Arrivals is answered once all the tuples that the shard has moved to Space so far are stored there.
type Arrivals struct{ Space uint64 }

// Stage is what an Announcement says of its shipment. The values are stored.
type Stage uint8

// The stages.
const (
	// Coming says that matches of the Pattern may be on their way from now on.
	Coming Stage = iota + 1
	// Complete follows the message that has those tuples.
	Complete
	// Withdrawn says that none will come.
	Withdrawn
)

// Announcement is a message that has no parcel.
type Announcement struct {
	Stage    Stage
	Shipment uint64
	Pattern  []byte
	// FromLoad says that the tuples may be a load's numbered jobs.
	FromLoad bool
}

// announcementTag starts such a message. No Parcel starts with it, packed or not.
const announcementTag = 1

// Message returns the message that carries the announcement.
func (a *Announcement) Message(shard uint32, space uint64) Message {
	return Message{Shard: shard, Space: space, Parcel: wire.Append([]byte{announcementTag}, a)}
}

// IsAnnouncement reports whether the message is one.
func (l *Message) IsAnnouncement() bool { return len(l.Parcel) > 0 && l.Parcel[0] == announcementTag }

// Announcement decodes the message, and has no Stage if that is a parcel.
func (l *Message) Announcement() (a Announcement, err error) {
	if l.IsAnnouncement() {
		_, err = a.UnmarshalMsg(l.Parcel[1:])
	}
	return a, err
}

func (c *Arrivals) space() uint64 { return c.Space }

//revive:disable:exported

func (*Ship) Kind() Kind     { return KindShip }
func (*Abandon) Kind() Kind  { return KindAbandon }
func (*Arrivals) Kind() Kind { return KindArrivals }
