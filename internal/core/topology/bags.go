package topology

import (
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// spaceBags indexes the catalog's records of one space's bags.
type spaceBags struct {
	records map[string]catalog.Bag
	// listings are in the order in which they were made. bySignature and byToken give places in it, from 1.
	listings    []tuple.Signature
	bySignature map[string]int
	byToken     map[uint64]int
	latestToken uint64
	// orderedFamilies are those in which an owner has made some bag ordered.
	orderedFamilies map[string]bool
	requiresTags    bool
}

func indexBags(records []catalog.Bag) map[uint64]spaceBags {
	index := map[uint64]spaceBags{}
	for _, bag := range records {
		bags, known := index[bag.Space]
		if !known {
			bags = spaceBags{records: map[string]catalog.Bag{}, bySignature: map[string]int{}, byToken: map[uint64]int{}, orderedFamilies: map[string]bool{}}
		}
		bags.records[string(bag.Signature)], bags.requiresTags = bag, bags.requiresTags || bag.RequiredTag != "" || bag.Rate > 0
		if signature := tuple.Signature(bag.Signature); bag.Width == admin.Ordered && signature.IsValid() {
			bags.orderedFamilies[string(signature.AppendFamily(nil))] = true
		}
		if bag.Token != 0 {
			bags.listings, bags.latestToken = append(bags.listings, bag.Signature), bag.Token
			bags.bySignature[string(bag.Signature)], bags.byToken[bag.Token] = len(bags.listings), len(bags.listings)
		}
		index[bag.Space] = bags
	}
	return index
}

// Width returns admin.Auto, admin.Ordered or admin.Wide: the owner's choice for a bag, or else its space's default.
func (v *View) Width(space uint64, signature tuple.Signature) string {
	record := catalog.Space(v.byID[space])
	return record.WidthOf(v.ChosenWidth(space, signature))
}

// ChosenWidth is empty if the owner has made no choice. Sums go from bag to bag of a family as floats come,
// so a bag without a choice of its own is ordered if another of its family is.
func (v *View) ChosenWidth(space uint64, signature tuple.Signature) string {
	bags := v.bags[space]
	own := bags.records[string(signature)].Width
	if own == "" && len(bags.orderedFamilies) > 0 && bags.orderedFamilies[string(signature.AppendFamily(nil))] {
		return admin.Ordered
	}
	return own
}

// Cap returns the last that a bag's owner has chosen.
func (v *View) Cap(space uint64, signature tuple.Signature) admin.Cap {
	return admin.Cap(v.bags[space].records[string(signature)].Cap)
}

// RequiredTag returns the only tag whose workers get a bag's jobs, or "".
func (v *View) RequiredTag(space uint64, signature tuple.Signature) string {
	return v.bags[space].records[string(signature)].RequiredTag
}

// Rate returns how many of a bag's jobs may start in a second, or 0 for any number.
func (v *View) Rate(space uint64, signature tuple.Signature) float64 {
	return v.bags[space].records[string(signature)].Rate
}

// RequiresTags reports whether any bag of a space has a RequiredTag or a Rate.
func (v *View) RequiresTags(space uint64) bool { return v.bags[space].requiresTags }

// Intent returns a bag's latest, if that is open or was refused.
func (v *View) Intent(space uint64, signature tuple.Signature) admin.Intent {
	return v.BagRecord(space, signature).Intent
}

// BagRecord returns all that the catalog has on a bag, which may be nothing.
func (v *View) BagRecord(space uint64, signature tuple.Signature) admin.BagRecord {
	return new(v.bags[space].records[string(signature)]).Record()
}

// IsListed reports whether the catalog lists a bag as wide. A bag may be wide before it is listed.
func (v *View) IsListed(space uint64, signature tuple.Signature) bool {
	return v.bags[space].bySignature[string(signature)] > 0
}

// Listing returns the view's own copy of a signature that IsListed, and otherwise nil.
func (v *View) Listing(space uint64, signature tuple.Signature) tuple.Signature {
	bags := v.bags[space]
	if place := bags.bySignature[string(signature)]; place > 0 {
		return bags.listings[place-1]
	}
	return nil
}

// Listings returns the bags of a space that are listed as wide, oldest first.
func (v *View) Listings(space uint64) []tuple.Signature { return v.bags[space].listings }

// LatestToken returns the token of a space's last listing, or zero if it has none.
func (v *View) LatestToken(space uint64) uint64 { return v.bags[space].latestToken }

// ProvesWide reports whether token is that of a bag's listing or of a later one in its space.
// Whoever had the token then had it after the bag became wide.
func (v *View) ProvesWide(space uint64, signature tuple.Signature, token uint64) bool {
	bags := v.bags[space]
	place := bags.bySignature[string(signature)]
	return place > 0 && bags.byToken[token] >= place
}

// Bags returns every bag that is listed or whose owner has chosen a width or a cap.
func (v *View) Bags() (bags []admin.BagRecord) {
	for _, bag := range v.state.Bags {
		bags = append(bags, bag.Record())
	}
	return bags
}

// Placement maps a space's tuples to shards.
func (v *View) Placement(space admin.Space) tuple.Placement {
	return tuple.Placement{Space: space.ID, Shards: v.Shards, Keys: space.Keys, SplitsNumbers: !space.JoinsNumbers}
}
