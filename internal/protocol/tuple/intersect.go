package tuple

// Intersect returns the encoded pattern of the tuples that match both, or nil if none can.
func (p *Pattern) Intersect(other *Pattern) []byte {
	if !p.MayOverlap(other) {
		return nil
	}
	values := make([]any, len(p.Fields))
	for i := range values {
		switch a, b := &p.Fields[i], &other.Fields[i]; {
		case a.IsRange() && b.IsRange():
			both := a.Interval().Intersect(b.Interval())
			low, high := Field{Kind: a.Kind, Bits: both.Low.bits(a.Kind)}, Field{Kind: a.Kind, Bits: both.High.bits(a.Kind)}
			values[i] = Where(a.Kind).Ge(low.Value()).Le(high.Value())
		case !a.Wild, b.Wild && (a.IsRange() || b.Kind == Any):
			values[i] = a.Value()
		default:
			values[i] = b.Value()
		}
	}
	encoded, _ := Append(nil, values...) // They come from patterns.
	return encoded
}
