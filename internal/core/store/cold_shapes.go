package store

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A search for an open pattern goes through each area and priority that its space has used. If it waited for the
// disk in each, a few cold bags of any other kind would cost it dozens of waits in a row. So a space knows the shapes
// of its cold bags: their keys up to the value of the first field.

// mostColdShapes bounds that list. A space with more looks on the disk for every shape.
const mostColdShapes = 1024

type coldShapes struct {
	// keys are in order. They include the shape of each bag that has left memory, and if isListed is set, that of every cold bag.
	keys                []BagKey
	isListed, isTooLong bool
}

// shape returns the part of k that it shares with the bags that are alike.
func (k BagKey) shape() BagKey { return k[:signatureStart+len(k.signature().Shape())] }

// prefixEnd returns the first key after all that begin with k.
func (k BagKey) prefixEnd() BagKey { return BagKey(prefixEnd([]byte(k))) }

func (c *coldShapes) add(shape BagKey) {
	place, isKnown := slices.BinarySearch(c.keys, shape)
	switch {
	case isKnown || c.isTooLong:
	case len(c.keys) == mostColdShapes:
		*c = coldShapes{isTooLong: true}
	default:
		c.keys = slices.Insert(c.keys, place, BagKey(strings.Clone(string(shape))))
	}
}

// next returns the first stretch of [from, end) that may have a cold bag which p admits, or an empty one at end. A nil p admits all.
func (c *coldShapes) next(from, end BagKey, p *tuple.Pattern) keyRange {
	if !c.isListed {
		return keyRange{min(from, end), end}
	}
	place, _ := slices.BinarySearch(c.keys, from)
	for _, shape := range c.keys[max(place-1, 0):] {
		if shape >= end {
			break
		}
		if p != nil && !p.AdmitsShape(shape.signature()) {
			continue
		}
		if found := (keyRange{max(from, shape), min(end, shape.prefixEnd())}); found.from < found.end {
			return found
		}
	}
	return keyRange{end, end}
}

// span is next, but reaches to the end of the last such stretch.
func (c *coldShapes) span(from, end BagKey, p *tuple.Pattern) keyRange {
	whole := c.next(from, end, p)
	for part := whole; part.from < end; part = c.next(part.end, end, p) {
		whole.end = part.end
	}
	return whole
}

// forget drops the shapes that lie wholly in a range which has no cold bag.
func (c *coldShapes) forget(empty keyRange) {
	c.keys = slices.DeleteFunc(c.keys, func(shape BagKey) bool { return empty.has(shape) && shape.prefixEnd() <= empty.end })
}

// listColdShapes reports whether there is nothing to learn of a space's cold shapes, and otherwise makes r wait for that.
// Any view will do: a bag that has been cold since the shard was opened is in all of them, and the others have been noted.
func (r *Reader) listColdShapes(sp *space) bool {
	if c := &sp.coldShapes; c.isListed || c.isTooLong {
		return true
	}
	home, from := sp.shard.home, NewBagKey(sp.id, 0, nil)[:spaceBytes]
	r.await(sp.shard.engine, "", 0, func(v *view) (_ func(), err error) {
		var found []BagKey
		end := home.bagKey(from.prefixEnd())
		for more := true; more && err == nil && len(found) <= mostColdShapes; {
			more = false
			err = v.scan(home.bagKey(from), end, func(key, _ []byte) bool {
				shape := BagKey(key[homeBytes:]).shape()
				found, from, more = append(found, shape), shape.prefixEnd(), true
				return false
			})
		}
		return func() {
			for _, shape := range found {
				sp.coldShapes.add(shape)
			}
			sp.coldShapes.isListed = !sp.coldShapes.isTooLong
		}, err
	})
	return false
}
