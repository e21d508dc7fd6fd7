package recovery

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Contents are the facts that replicas share with the catalog. Either side may have gone back in time without the other.
type Contents struct {
	// WideBags are those that the replicas know to be wide.
	WideBags []catalog.Bag `json:"wide_bags,omitempty"`
	// CappedBags have the caps that the replicas obey, and those that they have lifted.
	CappedBags []catalog.Bag `json:"capped_bags,omitempty"`
	// Spaces are those of which they hold anything.
	Spaces []uint64 `json:"spaces,omitempty"`
}

// Add takes in those of one more replica.
func (c *Contents) Add(more Contents) {
	for _, bag := range more.WideBags {
		if !slices.ContainsFunc(c.WideBags, bag.Is) {
			c.WideBags = append(c.WideBags, bag)
		}
	}
	for _, bag := range more.CappedBags {
		if i := slices.IndexFunc(c.CappedBags, bag.Is); i < 0 {
			c.CappedBags = append(c.CappedBags, bag)
		} else if bag.Cap.Serial > c.CappedBags[i].Cap.Serial {
			c.CappedBags[i] = bag
		}
	}
	c.Spaces = slices.Compact(slices.Sorted(slices.Values(append(c.Spaces, more.Spaces...))))
}

// DeadSpaces returns, in order, those that some replica holds and the catalog lacks. No request can reach them, so a recovery drops them.
func (s *Survey) DeadSpaces() []uint64 {
	dead := []uint64{}
	for _, r := range s.Nodes {
		dead = append(dead, r.Spaces...)
	}
	slices.Sort(dead)
	return slices.DeleteFunc(slices.Compact(dead), func(id uint64) bool { return s.Catalog.Space(id) != nil })
}

// latestBags returns the catalog's, with every change of their caps that only a replica remembers.
func (s *Survey) latestBags() []catalog.Bag {
	bags := slices.Clone(s.Catalog.Bags)
	for _, r := range s.Nodes {
		for _, known := range r.CappedBags {
			if i := slices.IndexFunc(bags, known.Is); i >= 0 && (bags[i].Cap.Serial != 0 || bags[i].Intent != nil) && known.Cap.Serial > bags[i].Cap.Serial {
				bags[i].Cap = known.Cap
			}
		}
	}
	return bags
}

// Cap is one that goes on dropping tuples after a recovery.
type Cap struct {
	Space   string `json:"space"`
	Pattern string `json:"pattern"`
	Keep    uint32 `json:"keep"`
}

// DoubtfulCaps returns all the caps of a lost catalog, since the absent nodes may have lifted any of them.
func (s *Survey) DoubtfulCaps() (caps []Cap) {
	if !s.CatalogLost {
		return nil
	}
	for _, bag := range s.latestBags() {
		if intent := bag.Record().Intent; intent.IsOpen() && intent.Cap.Serial > bag.Cap.Serial { // Leaders will complete it.
			bag.Cap = catalog.Cap(intent.Cap)
		}
		if space := s.Catalog.Space(bag.Space); space != nil && bag.Cap.Keep > 0 {
			caps = append(caps, Cap{space.Name, notation.Text(tuple.Signature(bag.Signature).Pattern()), bag.Cap.Keep})
		}
	}
	return caps
}
