package catalog

import (
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The catalog's leader makes the decisions in this file before it proposes, and Apply knows
// nothing of them. So replicas of every release apply the same log in the same way.

// Outdates reports whether c is a plan that would give a replica to a member that has since
// been told to leave. That member may have been reported as drained already. So is a reinstatement
// that would give a member a second place in a group.
func (s *State) Outdates(c *Change) bool {
	if c.Kind == Reinstate {
		return s.sharesGroupWithSuccessor(s.Member(c.Member.ID))
	}
	return c.Kind == Retarget && slices.ContainsFunc(c.Voters, func(id uint64) bool {
		member := s.Member(id)
		return !s.Groups[c.Group].Holds(id) && (member == nil || !member.Stores())
	})
}

func (s *State) sharesGroupWithSuccessor(member *Member) bool {
	if member == nil {
		return false
	}
	successor := s.MemberAt(member.Addr)
	return successor != nil && slices.ContainsFunc(s.Groups, func(g Group) bool {
		return slices.Contains(g.Voters, member.ID) && slices.Contains(g.Voters, successor.ID)
	})
}

// Dated returns c with its LeastID. If all the catalog's replicas go back in time alike, none can tell, and only
// the clock passes the IDs that clients still hold. The IDs rise by one a millisecond, which is far slower than
// from one generation to the next, so those of a catalog that was cut off stay below those of its successor.
func (s *State) Dated(c Change, now time.Time) Change {
	if (c.Kind == CreateSpace || c.EndsSpace()) && s.ClusterVersion >= wire.Version3 {
		c.LeastID = max(s.Version>>generationShift<<spaceShift, s.SpaceLead) + spaceClock(now)
	}
	return c
}

// ResumeSpaceIDs lets a restored catalog's IDs rise with the clock from last, the highest at the time of its backup.
func (s *State) ResumeSpaceIDs(last uint64, taken time.Time) {
	s.LastSpace, s.SpaceLead = last, last-min(last, spaceClock(taken))
}

func spaceClock(now time.Time) uint64 { return uint64(max(now.Sub(firstPeriod).Milliseconds(), 0)) }

// Emptying a space gives it a new ID. Its lineage is the IDs that it had before, which lets a
// drop that was sent for one of them find it, and never a later space of the same name.
// A setting holds the first of them and the latest few, oldest first.
const (
	lineagePrefix = "emptied/"
	lineageLength = 32
)

func lineageKey(id uint64) string { return lineagePrefix + strconv.FormatUint(id, 10) }

func dropKey(id uint64) string { return admin.DropPrefix + strconv.FormatUint(id, 10) }

func (s *State) lineage(id uint64) (earlier []uint64) {
	value, _ := s.Setting(lineageKey(id))
	_ = json.Unmarshal([]byte(value), &earlier) // a space that was never emptied has none
	return earlier
}

// EndsSpace reports whether c retires a space's ID. Such a change has an entry to itself.
func (c *Change) EndsSpace() bool { return c.Kind == DropSpace || c.Kind == EmptySpace }

// LineageChanges returns the changes that must follow c in its entry, if c is the next one to be applied.
func (s *State) LineageChanges(c *Change) []Change {
	if !c.EndsSpace() {
		return nil
	}
	if space := s.Space(c.Space.ID); space == nil || space.Name == admin.DefaultSpace { // to drop the default space is to empty it
		return nil
	}
	changes := []Change{{Kind: DeleteSetting, Setting: &Setting{Key: lineageKey(c.Space.ID)}}}
	if c.Kind == DropSpace {
		return changes
	}
	if note, _ := s.Setting(dropKey(c.Space.ID)); note == admin.DropSpace { // The drop goes on, under the new ID.
		changes = append(changes, Change{Kind: PutSetting, Setting: &Setting{Key: dropKey(s.nextSpaceID(c)), Value: note}})
	}
	earlier := append(s.lineage(c.Space.ID), c.Space.ID)
	if len(earlier) > lineageLength {
		earlier = slices.Delete(earlier, 1, 2)
	}
	value, _ := json.Marshal(earlier) // plain data
	return append(changes, Change{Kind: PutSetting, Setting: &Setting{Key: lineageKey(s.nextSpaceID(c)), Value: string(value)}})
}

// Heir returns the present ID of the space that had this one before it was emptied. With the
// space's name, it is found however often it has been emptied since.
func (s *State) Heir(id uint64, name string) (uint64, bool) {
	for _, space := range s.Spaces {
		earlier := s.lineage(space.ID)
		if slices.Contains(earlier, id) || space.Name == name && len(earlier) > 0 && earlier[0] <= id && id < space.ID {
			return space.ID, true
		}
	}
	return 0, false
}
