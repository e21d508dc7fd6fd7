package tuple

import "slices"

// BagSet is the bags that a pattern names. That has no range, and no value after its first field.
type BagSet struct {
	Pattern *Pattern
	// JoinsNumbers adds the rest of each bag's family.
	JoinsNumbers bool
}

// Has reports whether the bag with this signature is in the set.
func (b BagSet) Has(s Signature) bool {
	return int(s[0]) == len(b.Pattern.Fields) && b.nearest(func(field int) Kind { return Kind(s[1+field]) }).Admits(s)
}

// Meets reports false only if no match of p is in one of the bags.
func (b BagSet) Meets(p *Pattern) bool {
	return len(p.Fields) == len(b.Pattern.Fields) && b.nearest(p.kindOf).MayOverlap(p)
}

// Covers reports whether the set has every bag that p names.
func (b BagSet) Covers(p *Pattern) bool {
	return len(p.Fields) == len(b.Pattern.Fields) && b.nearest(p.kindOf).CoversBags(p)
}

func (p *Pattern) kindOf(field int) Kind { return p.Fields[field].Kind }

// nearest returns the set's pattern with these kinds of number, if it joins them. The result's Encoded may be stale.
func (b BagSet) nearest(kindOf func(field int) Kind) *Pattern {
	near := b.Pattern
	for i := 1; b.JoinsNumbers && i < len(near.Fields); i++ {
		if own, kind := near.Fields[i].Kind, kindOf(i); own != kind && own.IsNumber() && kind.IsNumber() {
			if near == b.Pattern {
				near = new(*near)
				near.Fields = slices.Clone(near.Fields)
			}
			near.Fields[i].Kind = kind
		}
	}
	return near
}

// NumberWildcards has a bit for each wildcard for an int or a float, after the first field.
func (p *Pattern) NumberWildcards() (fields uint64) {
	for i := 1; i < len(p.Fields); i++ {
		if p.Fields[i].Wild && p.Fields[i].Kind.IsNumber() {
			fields |= 1 << i
		}
	}
	return fields
}

// Opened returns the encoded pattern with an untyped wildcard in each of these fields.
func (p *Pattern) Opened(fields uint64) []byte {
	open := slices.Clone(p.Fields)
	for i := range open {
		if fields>>i&1 == 1 {
			open[i] = Field{Kind: Any, Wild: true}
		}
	}
	return AppendFields(nil, open)
}

// WithNumbersOf returns the pattern with a signature's kinds in these wildcards, which keep their bounds.
// It returns nil unless all those kinds are numbers.
func (p *Pattern) WithNumbersOf(s Signature, fields uint64) *Pattern {
	mix := slices.Clone(p.Fields)
	for i := range mix {
		if fields>>i&1 == 0 {
			continue
		}
		if mix[i].Kind = Kind(s[1+i]); !mix[i].Kind.IsNumber() {
			return nil
		}
	}
	mixed, _ := ParsePattern(AppendFields(nil, mix)) // Nothing lies within bounds that are refused.
	return mixed
}
