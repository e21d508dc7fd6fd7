package tuple

// MayOverlap reports false only if no tuple matches both patterns.
func (p *Pattern) MayOverlap(other *Pattern) bool {
	if len(p.Fields) != len(other.Fields) {
		return false
	}
	for i := range p.Fields {
		if !mayOverlap(&p.Fields[i], &other.Fields[i]) {
			return false
		}
	}
	return true
}

func mayOverlap(a, b *Field) bool {
	switch {
	case !a.Wild:
		return b.Accepts(a)
	case !b.Wild:
		return a.Accepts(b)
	case a.Kind != b.Kind:
		return a.Kind == Any || b.Kind == Any
	default:
		return !a.IsRange() || !b.IsRange() || !a.Interval().Intersect(b.Interval()).IsEmpty()
	}
}

// CoversBags reports whether p admits every bag that other does. Neither has a range, or a value after its first field.
func (p *Pattern) CoversBags(other *Pattern) bool {
	if !p.MayOverlap(other) || p.Bound > other.Bound {
		return false
	}
	for i := range p.Fields {
		if kind := p.Fields[i].Kind; kind != Any && kind != other.Fields[i].Kind {
			return false
		}
	}
	return true
}
