package catalog

import (
	"cmp"
	"slices"
)

// A bag of jobs must never get a cap. So the catalog first records only the intent. The leader of the bag's home then has every
// shard bar its claims, and reports whether all could (leader/caps/cap_intents.go). Either way the bag's cap gets the intent's serial,
// and a shard ends its bar when it hears of that. models/cap_intent.pml checks this.

// Intent is admin.Intent as it is stored.
type Intent struct {
	Cap       Cap
	Width     string `msg:",omitempty"`
	IsRefused bool   `msg:",omitempty"`
}

// openIntent is zero if the bag has none.
func (bag *Bag) openIntent() Intent {
	if bag.Intent == nil || bag.Intent.IsRefused {
		return Intent{}
	}
	return *bag.Intent
}

func (s *State) decideCap(verdict Bag) {
	i := s.bagIndex(verdict)
	if i < 0 || s.Bags[i].openIntent().Cap.Serial != verdict.Intent.Cap.Serial {
		return
	}
	s.Bags = slices.Clone(s.Bags)
	bag := &s.Bags[i]
	switch intent := *bag.Intent; {
	case intent.Cap.Serial <= bag.Cap.Serial: // A recovery has found the later cap on a shard.
		bag.Intent = nil
	case verdict.Intent.IsRefused:
		bag.Cap.Serial, bag.Intent = intent.Cap.Serial, &Intent{Cap: intent.Cap, IsRefused: true}
	default:
		bag.Cap, bag.Width, bag.Intent = intent.Cap, cmp.Or(intent.Width, bag.Width), nil
	}
}
