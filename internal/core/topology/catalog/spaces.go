package catalog

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// FirstSpace is the ID of a new cluster's default space.
const FirstSpace = 1

var spaceName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

// Check refuses a space that could never be created.
func (space *Space) Check() *errcode.Error {
	switch {
	case len(space.Name) > limits.SpaceNameBytes:
		return errcode.New(errcode.TooLarge, "a space name of %d bytes is over the limit of %d", len(space.Name), limits.SpaceNameBytes)
	case !spaceName.MatchString(space.Name):
		return errcode.New(errcode.Invalid,
			"the space name %q must start with a letter or digit and hold only letters, digits, '_', '.' and '-'", space.Name)
	case len(space.Keys) > limits.SpaceKeys:
		return errcode.New(errcode.TooLarge, "%d keys are over the limit of %d for one space", len(space.Keys), limits.SpaceKeys)
	}
	for _, first := range slices.Sorted(maps.Keys(space.Keys)) {
		if len(first) > limits.KeyNameBytes {
			return errcode.New(errcode.TooLarge, "a key's name of %d bytes is over the limit of %d", len(first), limits.KeyNameBytes)
		}
		if field := space.Keys[first]; field < 1 || field >= limits.Fields {
			return errcode.New(errcode.Invalid, "the key of %q is field %d, but must be from 1 to %d (field 0 is the name)",
				first, field, limits.Fields-1)
		}
	}
	return nil
}

// Check refuses a setting that could never be stored.
func (setting *Setting) Check() *errcode.Error {
	if setting.Key == "" {
		return errcode.New(errcode.Invalid, "a setting needs a key")
	}
	if size := len(setting.Key) + len(setting.Value); size > limits.SettingBytes {
		return errcode.New(errcode.TooLarge, "a setting of %d bytes is over the limit of %d", size, limits.SettingBytes)
	}
	return nil
}

func (s *State) createSpace(space Space, newID uint64) (Space, *errcode.Error) {
	if i := slices.IndexFunc(s.Spaces, func(old Space) bool { return old.Name == space.Name }); i >= 0 {
		if !maps.Equal(s.Spaces[i].Keys, space.Keys) {
			return Space{}, errcode.New(errcode.Exists, "the space %q exists with other keys, and keys never change", space.Name)
		}
		return s.Spaces[i], nil
	}
	if len(s.Spaces) >= limits.Spaces {
		return Space{}, errcode.New(errcode.TooLarge, "a cluster has at most %d spaces; drop one first", limits.Spaces)
	}
	space.adoptDefaults(s.ClusterVersion)
	if err := s.roomFor(space.Msgsize()); err != nil {
		return Space{}, err
	}
	return s.addSpace(space, newID), nil
}

func (s *State) setSpace(c *Change) (Space, *errcode.Error) {
	i := slices.IndexFunc(s.Spaces, func(space Space) bool { return space.Name == c.Space.Name })
	if i < 0 {
		return Space{}, errcode.New(errcode.NoSpace, "there is no space %q; make it with: shardline space create", c.Space.Name)
	}
	space := s.Spaces[i]
	if c.MaxBytes != nil {
		space.MaxBytes = *c.MaxBytes
	}
	if c.Share != nil {
		space.Share = *c.Share
	}
	if err := s.changePauses(&space, c); err != nil {
		return Space{}, err
	}
	s.Spaces = slices.Clone(s.Spaces)
	s.Spaces[i] = space
	return space, nil
}

// nextSpaceID returns the ID that c gives out, if it gives one and is the next change to be applied.
func (s *State) nextSpaceID(c *Change) uint64 { return max(s.LastSpace+1, c.LeastID) }

func (s *State) addSpace(space Space, id uint64) Space {
	space.ID, s.LastSpace = id, id
	s.Spaces = append(slices.Clip(s.Spaces), space)
	return space
}

// dropSpace retires an ID. With keepName, and for the default space, the name
// and keys go on under a new ID.
func (s *State) dropSpace(id uint64, keepName bool, newID uint64) (Space, *errcode.Error) {
	s.deleteSetting(admin.DropPrefix + strconv.FormatUint(id, 10))
	i := slices.IndexFunc(s.Spaces, func(space Space) bool { return space.ID == id })
	if i < 0 {
		if id == 0 || id > s.LastSpace {
			return Space{}, errcode.New(errcode.NoSpace, "there is no space with the ID %d", id)
		}
		return Space{}, nil
	}
	old := s.Spaces[i]
	s.Spaces = slices.Concat(s.Spaces[:i], s.Spaces[i+1:])
	if keepName || old.Name == admin.DefaultSpace {
		s.passOnBags(id, newID)
		old.JoinsNumbers = s.ClusterVersion >= wire.Version4
		return s.addSpace(old, newID), nil
	}
	s.passOnBags(id, 0)
	return Space{}, nil
}

func (s *State) putSetting(setting Setting) *errcode.Error {
	i, exists := s.settingIndex(setting.Key)
	rest, growth := s.Settings[i:], setting.Msgsize()
	if exists {
		rest, growth = rest[1:], growth-rest[0].Msgsize()
	}
	if s.ClusterVersion >= wire.Version3 && setting.revokesToken() {
		growth -= revocationBytes
	}
	if err := s.roomFor(growth); err != nil {
		return err
	}
	s.Settings = slices.Concat(s.Settings[:i], []Setting{setting}, rest)
	return nil
}

// revocationBytes lie beyond the catalog's limit. Revoking a first token adds a record, and must work in a full catalog.
const revocationBytes = 64 << 10

// revokesToken reports whether the setting is a token's record that recognises no token.
func (setting *Setting) revokesToken() bool {
	var record struct{ Hash string }
	return strings.HasPrefix(setting.Key, admin.TokenPrefix) && json.Unmarshal([]byte(setting.Value), &record) == nil && record.Hash == ""
}

func (s *State) deleteSetting(key string) {
	if i, exists := s.settingIndex(key); exists {
		s.Settings = slices.Concat(s.Settings[:i], s.Settings[i+1:])
	}
}

// roomFor keeps the catalog small enough to travel in one message.
func (s *State) roomFor(growth int) *errcode.Error {
	named := State{Spaces: s.Spaces, Settings: s.Settings, Bags: s.Bags}
	if named.Msgsize()+growth > limits.CatalogBytes {
		return errcode.New(errcode.TooLarge, "the cluster's spaces and settings have reached their limit of %d bytes", limits.CatalogBytes)
	}
	return nil
}
