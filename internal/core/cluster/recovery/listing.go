package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/folder"
)

// An operator reads what one run lists, and accepts it with another. A run keeps no state, so the nodes keep that list.

// Listing returns the survey as the nodes are to remember it.
func (s *Survey) Listing() *folder.Listing {
	l := &folder.Listing{Serial: 1, CatalogLost: s.CatalogLost, Spaces: s.DeadSpaces()}
	if last := s.lastListing(); last != nil {
		l.Serial += last.Serial
	}
	for _, r := range s.Nodes {
		l.Nodes = append(l.Nodes, r.Member.ID)
	}
	for _, loss := range s.Losses {
		if l.Shards = append(l.Shards, loss.Shard); loss.Empty {
			l.Empty = append(l.Empty, loss.Shard)
		}
	}
	return l
}

// lastListing returns nil if nothing was listed since the last recovery.
func (s *Survey) lastListing() (last *folder.Listing) {
	for _, r := range s.Nodes {
		if l := r.Listing; l != nil && l.Branch == r.Branch.ID && (last == nil || l.Serial > last.Serial) {
			last = l
		}
	}
	return last
}

// Unlisted names something that a recovery would give up, and that the last listing lacks. It is nil if there is none.
func (s *Survey) Unlisted() error {
	l := s.lastListing()
	if l == nil {
		return nil
	}
	for _, id := range l.Nodes {
		if member := s.Catalog.Member(id); member != nil && !member.GatewayOnly && s.Node(id) == nil {
			return fmt.Errorf("%s no longer takes part", member.Addr)
		}
	}
	if l.Branch != s.branch.ID { // It was accepted, and the groups that the interrupted run has half founded only seem lost.
		return nil
	}
	for _, loss := range s.Losses {
		if !slices.Contains(l.Shards, loss.Shard) || loss.Empty && !slices.Contains(l.Empty, loss.Shard) {
			return fmt.Errorf("shard %d would lose more", loss.Shard)
		}
	}
	for _, id := range s.DeadSpaces() {
		if !slices.Contains(l.Spaces, id) {
			return fmt.Errorf("the tuples of space %d would be deleted", id)
		}
	}
	if s.CatalogLost && !l.CatalogLost {
		return errors.New("the catalog would lose changes")
	}
	return nil
}
