package tuple

// MayOverlap reports false only if no tuple matches both patterns.
func (p *Pattern) MayOverlap(other *Pattern) bool { return Overlap(p.Fields, other.Fields) }

// Overlap is MayOverlap for two patterns' fields.
func Overlap(a, b []Field) bool {
	if len(a) != len(b) {
		return false
	}
	for i := range a {
		if !FieldsOverlap(&a[i], &b[i]) {
			return false
		}
	}
	return true
}

// FieldsOverlap is Overlap for one field.
func FieldsOverlap(a, b *Field) bool {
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
