package catalog

// IsChoice reports whether c is an owner's choice for a space, a bag or the cluster, which a later one may replace.
func (c *Change) IsChoice() bool {
	return c != nil && (c.Kind == SetSpace || c.Kind == Pause || c.Kind == Unpause || c.Kind == SetBag || c.Kind == SetReplicas)
}

// Birth stands among the choices for a space that has been made or emptied.
func Birth(space Space) *Change {
	return &Change{Kind: CreateSpace, Space: &Space{ID: space.ID, Name: space.Name}}
}

// Undoes reports whether one choice would take back some of another, or was meant for a space that a Birth has replaced.
func (c *Change) Undoes(other *Change) bool {
	switch {
	case other.Kind == CreateSpace && other.Space.ID != 0:
		return c.Kind == SetBag && c.Bag.Space == other.Space.ID || c.Space != nil && c.Space.Name == other.Space.Name
	case c.Kind == SetBag && other.Kind == SetBag:
		return c.Bag.Is(*other.Bag) && c.Bag.contradicts(other.Bag)
	case c.Kind == SetSpace && other.Kind == SetSpace:
		return c.Space.Name == other.Space.Name && (differ(c.MaxBytes, other.MaxBytes) || differ(c.Share, other.Share))
	case c.Kind == Pause && other.Kind == Unpause, c.Kind == Unpause && other.Kind == Pause:
		return c.Space.Name == other.Space.Name && PausedBags(PausedPattern(c.Pattern)).Meets(PausedPattern(other.Pattern))
	case c.Kind == SetReplicas && other.Kind == SetReplicas:
		return c.Replicas != other.Replicas
	default:
		return false
	}
}

func differ[T comparable](a, b *T) bool { return a != nil && b != nil && *a != *b }

func (bag *Bag) contradicts(other *Bag) bool {
	a, b := bag.Cap, other.Cap
	return bag.Width != "" && other.Width != "" && bag.Width != other.Width ||
		bag.Rate != 0 && other.Rate != 0 && bag.Rate != other.Rate ||
		bag.SetsTag && other.SetsTag && bag.RequiredTag != other.RequiredTag ||
		a.Serial != 0 && b.Serial != 0 && (a.Keep != b.Keep || a.Field != b.Field || a.Lowest != b.Lowest)
}
