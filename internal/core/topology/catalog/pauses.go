package catalog

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// PauseText checks an encoded pattern of bags to pause, and returns it as it is stored.
func PauseText(encoded []byte) (string, *errcode.Error) {
	pattern, err := tuple.ParsePattern(encoded)
	if err != nil {
		return "", errcode.From(err)
	}
	if pattern.Bound > 1 || pattern.Ranged != 0 {
		return "", errcode.New(errcode.Invalid, `only whole bags can be paused, so give no range, and no value after the first field, as in ("job", ?int)`)
	}
	text := notation.Text(encoded)
	if len(text) > limits.PauseBytes {
		return "", errcode.New(errcode.TooLarge, "a paused pattern of %d bytes is over the limit of %d", len(text), limits.PauseBytes)
	}
	return text, nil
}

// PausedPattern undoes PauseText.
func PausedPattern(text string) *tuple.Pattern {
	encoded, _ := notation.ParsePattern(nil, []byte(text)) // it was printed from one
	return tuple.MustParsePattern(encoded)
}

// PausedBags returns the bags that a pause covers. A sum goes from bag to bag of its family as floats come.
func PausedBags(pattern *tuple.Pattern) tuple.BagSet {
	return tuple.BagSet{Pattern: pattern, JoinsNumbers: true}
}

func (s *State) changePauses(space *Space, c *Change) *errcode.Error {
	switch {
	case c.Kind == Unpause:
		bags := PausedBags(PausedPattern(c.Pattern))
		bags.JoinsNumbers = s.ClusterVersion >= wire.Version5 // An old log must give what it gave.
		return space.unpause(bags)
	case c.Kind == EndPauses:
		space.keepPauses(slices.DeleteFunc(slices.Clone(space.Paused), func(text string) bool { return text == c.Pattern && space.pauseEndsBy(text, c.Until) }))
		return nil
	case c.Kind != Pause:
		return nil
	case slices.Contains(space.Paused, c.Pattern):
		// A pause is never shortened, so that a job which pauses its bag for a while cannot end an operator's pause.
		if c.Until == 0 || space.pauseEndsBy(c.Pattern, c.Until) {
			space.setPauseEnd(c.Pattern, c.Until, c.ForMillis)
		}
		return nil
	case len(space.Paused) >= limits.SpacePauses:
		return errcode.New(errcode.TooLarge, "at most %d patterns of a space can be paused", limits.SpacePauses)
	}
	space.Paused = append(slices.Clip(space.Paused), c.Pattern)
	if c.Until != 0 {
		space.setPauseEnd(c.Pattern, c.Until, c.ForMillis)
		return s.roomFor(3 * len(c.Pattern))
	}
	return s.roomFor(len(c.Pattern))
}

func (space *Space) pauseEndsBy(text string, unixMillis int64) bool {
	end, isTimed := space.PauseEnds[text]
	return isTimed && end <= unixMillis
}

// setPauseEnd takes zeros for a pause without an end.
func (space *Space) setPauseEnd(text string, until, length int64) {
	space.PauseEnds, space.PauseLengths = withEntry(space.PauseEnds, text, until), withEntry(space.PauseLengths, text, length)
}

// withEntry returns a new map, since earlier versions share the old one. A zero removes the entry.
func withEntry(old map[string]int64, key string, value int64) map[string]int64 {
	entries := map[string]int64{}
	maps.Copy(entries, old)
	if entries[key] = value; value == 0 {
		delete(entries, key)
	}
	if len(entries) == 0 {
		return nil
	}
	return entries
}

func (space *Space) keepPauses(left []string) {
	for _, text := range space.Paused {
		if !slices.Contains(left, text) {
			space.setPauseEnd(text, 0, 0)
		}
	}
	space.Paused = left
}

// unpause ends the pauses that a pattern covers. It refuses a pattern that only meets a part of one.
func (space *Space) unpause(bags tuple.BagSet) *errcode.Error {
	left := slices.DeleteFunc(slices.Clone(space.Paused), func(text string) bool { return bags.Covers(PausedPattern(text)) })
	wider := slices.IndexFunc(left, func(text string) bool { return bags.Meets(PausedPattern(text)) })
	if wider >= 0 && len(left) == len(space.Paused) {
		return errcode.New(errcode.Invalid, "a pause ends as a whole; unpause %s", left[wider])
	}
	space.keepPauses(left)
	return nil
}
