// Package mismatch explains a pattern that matches nothing because the tuples of its
// name have other types, or more or fewer fields.
package mismatch

import (
	"fmt"

	"github.com/shardline/shardline/internal/admin"
	"github.com/shardline/shardline/internal/notation"
	"github.com/shardline/shardline/internal/tuple"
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
		case wanted.Admits(tuple.AppendSignature(nil, tuple.Fields(bag.Pattern, nil))):
			if bag.Waiting+bag.Claimed+bag.Done+bag.Parked > 0 {
				return ""
			}
		case bag.Waiting > 0:
			advice = fmt.Sprintf("Nothing matches %s in %s, because the tuples there are %s.",
				notation.Text(wanted.Encoded), space.Name, notation.Text(bag.Pattern))
		}
	}
	return advice
}
