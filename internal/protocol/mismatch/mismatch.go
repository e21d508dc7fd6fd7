// Package mismatch explains a pattern that matches nothing because the tuples of its
// name have other types, or more or fewer fields, or because they have another name.
package mismatch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Index holds bags by their space and first field.
type Index map[name][]admin.Bag

type name struct {
	space uint64
	first string
}

// NewIndex indexes bags.
func NewIndex(bags []admin.Bag) Index {
	index := Index{}
	for _, bag := range bags {
		key := name{bag.Space, string(tuple.Fields(bag.Pattern, nil)[0].AppendKey(nil))}
		index[key] = append(index[key], bag)
	}
	return index
}

// Advice points out a bag with the pattern's name and another signature. It is empty
// if there is none, or if a bag that does fit is in use.
func (x Index) Advice(space admin.Space, wanted *tuple.Pattern) (advice string) {
	if wanted.Fields[0].Wild {
		return ""
	}
	for _, bag := range x[name{space.ID, string(wanted.Fields[0].AppendKey(nil))}] {
		switch {
		case serves(bag, wanted):
			return ""
		case bag.Waiting > 0:
			advice = fmt.Sprintf("Nothing matches %s in %s, because the tuples there are %s.",
				notation.Text(wanted.Encoded), space.Name, notation.Text(bag.Pattern))
		}
	}
	return advice
}

// serves reports whether a bag fits the pattern and is in use.
func serves(bag admin.Bag, wanted *tuple.Pattern) bool {
	return size(bag) > 0 && wanted.Admits(tuple.AppendSignature(nil, tuple.Fields(bag.Pattern, nil)))
}

// size is how many tuples a bag is known to have had.
func size(bag admin.Bag) uint64 {
	return bag.Waiting + bag.Claimed + bag.Done + bag.Parked + bag.Removed + bag.Dropped
}

// Served reports whether the list shows a bag that has a job of this pattern, or has had one finished.
func Served(all admin.Bags, space uint64, wanted *tuple.Pattern) bool {
	return slices.ContainsFunc(all.Bags, func(bag admin.Bag) bool { return bag.Space == space && serves(bag, wanted) })
}

// NeverServed points out the space's largest bag, if the list is whole and shows that no
// bag has a job of this pattern or has had one finished. Otherwise it is empty.
func NeverServed(all admin.Bags, space admin.Space, wanted *tuple.Pattern) (advice string) {
	bags := slices.DeleteFunc(slices.Clone(all.Bags), func(bag admin.Bag) bool { return bag.Space != space.ID || size(bag) == 0 })
	if all.Cut || len(all.Missing) > 0 || len(bags) == 0 || Served(all, space.ID, wanted) {
		return ""
	}
	largest := slices.MaxFunc(bags, func(a, b admin.Bag) int { return cmp.Compare(size(a), size(b)) })
	return fmt.Sprintf("No job has matched %s in %s. Its largest bag is %s.", notation.Text(wanted.Encoded), space.Name, notation.Text(largest.Pattern))
}
