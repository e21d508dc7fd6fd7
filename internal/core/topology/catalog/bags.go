package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Bag is admin.BagRecord as it is stored.
type Bag struct {
	Space     uint64
	Signature []byte
	Width     string `msg:",omitempty"`
	Token     uint64 `msg:",omitempty"`
	Cap       Cap
	// Intent is nil, or the latest if that is open or was refused. It is never changed in place.
	Intent *Intent `msg:",omitempty"`
	// RequiredTag is empty if there is none. A choice changes it only with SetsTag.
	RequiredTag string `msg:",omitempty"`
	SetsTag     bool   `msg:",omitempty"`
	// Rate is in jobs a second, or 0 for none. In a choice it is as in admin.BagChoice.
	Rate float64 `msg:",omitempty"`
}

// Cap is admin.Cap as it is stored.
type Cap struct {
	Serial uint64 `msg:",omitempty"`
	Keep   uint32 `msg:",omitempty"`
	Field  uint32 `msg:",omitempty"`
	Lowest bool   `msg:",omitempty"`
}

// StoredBag undoes Record.
func StoredBag(r admin.BagRecord) Bag {
	bag := Bag{Space: r.Space, Signature: r.Signature, Width: r.Width, Token: r.Token, Cap: Cap(r.Cap), RequiredTag: r.RequiredTag, Rate: r.Rate}
	if r.Intent != (admin.Intent{}) {
		bag.Intent = &Intent{Cap(r.Intent.Cap), r.Intent.Width, r.Intent.IsRefused}
	}
	return bag
}

// Record returns the bag as other packages know it.
func (bag *Bag) Record() admin.BagRecord {
	r := admin.BagRecord{Space: bag.Space, Signature: bag.Signature, Width: bag.Width, Token: bag.Token, Cap: admin.Cap(bag.Cap), RequiredTag: bag.RequiredTag, Rate: bag.Rate}
	if i := bag.Intent; i != nil {
		r.Intent = admin.Intent{Cap: admin.Cap(i.Cap), Width: i.Width, IsRefused: i.IsRefused}
	}
	return r
}

// Check refuses a record that could never be stored.
func (bag *Bag) Check() *errcode.Error {
	switch {
	case len(bag.Signature) > limits.WideSignatureBytes:
		return errcode.New(errcode.TooLarge, "a bag whose first field is so long always stays on one shard, and keeps all its tuples")
	case bag.Width == "" && (bag.Cap.Serial != 0 || bag.Intent != nil || bag.SetsTag || bag.RequiredTag != "" || bag.Rate != 0):
	case bag.Width == "" && bag.Token == 0:
		return errcode.New(errcode.Invalid, "give the bag a width, a number of tuples to keep, a rate, or a tag to require")
	case bag.Token == 0 && !slices.Contains([]string{admin.Auto, admin.Ordered, admin.Wide}, bag.Width):
		return errcode.New(errcode.Invalid, "a bag's width is %q, %q or %q, and not %.32q", admin.Auto, admin.Ordered, admin.Wide, bag.Width)
	}
	return nil
}

// WidthOf returns the width of a bag in this space. choice is its owner's, or empty.
func (space *Space) WidthOf(choice string) string { return cmp.Or(choice, space.Width, admin.Ordered) }

// adoptDefaults gives a new space the behaviour of its cluster's version.
func (space *Space) adoptDefaults(clusterVersion uint32) {
	if clusterVersion >= wire.Version4 {
		space.Width, space.JoinsNumbers = admin.Auto, true
	}
}

// Begin sets the version of a cluster that is being founded.
func (s *State) Begin(clusterVersion uint32) {
	s.ClusterVersion = clusterVersion
	s.Spaces[0].adoptDefaults(clusterVersion)
}

// choose records the owner's choices, which replace an open intent as far as they go. A listed bag keeps its place among the listings.
func (s *State) choose(choice Bag) *errcode.Error {
	i, err := s.recordOf(choice)
	if err != nil {
		return err
	}
	bag := &s.Bags[i]
	if choice.SetsTag {
		bag.RequiredTag = choice.RequiredTag
	}
	bag.Rate = max(cmp.Or(choice.Rate, bag.Rate), 0)
	open := bag.openIntent()
	if choice.Cap.Serial != 0 {
		// The version outgrows the serials that a recovery has lost.
		choice.Cap.Serial = max(choice.Cap.Serial, bag.Cap.Serial+1, open.Cap.Serial+1, s.Version)
		choice.Width = cmp.Or(choice.Width, open.Width)
	}
	switch {
	case choice.Cap.Keep > 0 && s.ClusterVersion >= wire.Version6:
		bag.Intent = &Intent{Cap: choice.Cap, Width: choice.Width}
		return nil
	case choice.Cap.Serial != 0:
		bag.Cap, bag.Intent = choice.Cap, nil
	case open.Width != "" && choice.Width != "":
		bag.Intent = &Intent{Cap: open.Cap}
	}
	bag.Width = cmp.Or(choice.Width, bag.Width)
	return nil
}

// list notes that a bag's home has made it wide. That is for good, so a repeat changes nothing.
func (s *State) list(listing Bag) *errcode.Error {
	var known Bag
	if i := s.bagIndex(listing); i >= 0 {
		known = s.Bags[i]
	}
	if known.Token != 0 {
		return nil
	}
	if space := s.Space(listing.Space); space != nil && space.WidthOf(known.Width) == admin.Ordered {
		return errcode.New(errcode.Invalid, "the bag is to keep its order")
	}
	i, err := s.recordOf(listing)
	if err == nil {
		listing.Width, listing.Cap, listing.Intent, listing.RequiredTag, listing.Rate = known.Width, known.Cap, known.Intent, known.RequiredTag, known.Rate
		s.Bags = append(slices.Delete(s.Bags, i, i+1), listing)
	}
	return err
}

// recordOf finds or adds a bag's record, in a list that it has made safe to change.
func (s *State) recordOf(bag Bag) (int, *errcode.Error) {
	if s.Space(bag.Space) == nil {
		return 0, errcode.New(errcode.NoSpace, "the space does not exist, or was dropped or emptied")
	}
	if i := s.bagIndex(bag); i >= 0 {
		s.Bags = slices.Clone(s.Bags)
		return i, nil
	}
	count := 0
	for _, other := range s.Bags {
		if other.Space == bag.Space {
			count++
		}
	}
	if count >= limits.SpaceBags {
		return 0, errcode.New(errcode.TooLarge, "at most %d bags of a space can be wide or have settings of their own", limits.SpaceBags)
	}
	if err := s.roomFor(bag.Msgsize()); err != nil {
		return 0, err
	}
	s.Bags = slices.Concat(s.Bags, []Bag{{Space: bag.Space, Signature: bag.Signature}})
	return len(s.Bags) - 1, nil
}

func (s *State) bagIndex(bag Bag) int {
	return slices.IndexFunc(s.Bags, bag.Is)
}

// Is reports whether both records are of one bag.
func (bag *Bag) Is(other Bag) bool {
	return other.Space == bag.Space && bytes.Equal(other.Signature, bag.Signature)
}

// Relist makes sure that a recovery's catalog lists a bag that is wide already, so neither a limit nor its owner's choice can refuse it.
func (s *State) Relist(bag Bag, random func() uint64) {
	if s.Space(bag.Space) == nil {
		return
	}
	if i := s.bagIndex(bag); i >= 0 {
		if bag = s.Bags[i]; bag.Token != 0 {
			return
		}
	}
	bag.Token = max(random(), 1)
	s.Bags = append(slices.DeleteFunc(slices.Clone(s.Bags), bag.Is), bag)
}

// passOnBags forgets a space's listings. Its widths, rates and required tags go to its heir, unless that is zero. Before version 6, so do its caps.
func (s *State) passOnBags(space, heir uint64) {
	var kept []Bag
	for _, bag := range s.Bags {
		if bag.Space == space && s.ClusterVersion >= wire.Version6 {
			bag.Cap = Cap{}
		}
		switch {
		case bag.Space != space:
			kept = append(kept, bag)
		case heir != 0 && (bag.Width != "" || bag.Cap.Keep > 0 || bag.RequiredTag != "" || bag.Rate != 0):
			kept = append(kept, Bag{Space: heir, Signature: bag.Signature, Width: bag.Width, Cap: bag.Cap, RequiredTag: bag.RequiredTag, Rate: bag.Rate})
		}
	}
	s.Bags = kept
}
