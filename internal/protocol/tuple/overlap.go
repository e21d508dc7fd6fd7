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
