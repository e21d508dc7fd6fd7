package topology

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// recoveriesKey is the setting in which a backup passes its cluster's recoveries on.
const recoveriesKey = "recoveries"

// unharmedKey is the setting with the ID from which spaces are younger than those.
const unharmedKey = "recoveries/unharmed"

// RecoveriesOf returns those that may have lost writes of a space.
func (v *View) RecoveriesOf(space uint64) admin.Recoveries {
	value, _ := v.Setting(unharmedKey)
	unharmed, err := strconv.ParseUint(value, 10, 64)
	if v.state.FollowsRebuild(space) || err == nil && space >= unharmed && len(v.state.Bases) == 0 {
		return nil
	}
	return v.recoveries()
}

func (v *View) recoveries() admin.Recoveries {
	var all admin.Recoveries
	if value, isRestored := v.Setting(recoveriesKey); !isRestored || json.Unmarshal([]byte(value), &all) != nil || len(all) != int(v.Shards) {
		return v.state.Bases
	}
	inherited := all.Last()
	for shard, base := range v.state.Bases {
		if base != 0 {
			all[shard] = max(base, inherited+1)
		}
	}
	return all
}

// SettingsToBackUp adds the recoveries to Settings, since a restored cluster's groups start anew.
func (v *View) SettingsToBackUp() []admin.Setting {
	settings := slices.DeleteFunc(v.Settings(), func(s admin.Setting) bool {
		return s.Key == recoveriesKey || s.Key == unharmedKey || s.Key == admin.BackupMarkKey
	})
	if all := v.recoveries(); all.Last() != 0 {
		value, _ := json.Marshal(all) // plain data
		unharmed := v.state.LastSpace + 1
		for _, space := range v.state.Spaces {
			if space.ID < unharmed && v.RecoveriesOf(space.ID) == nil {
				unharmed = space.ID
			}
		}
		settings = append(settings, admin.Setting{Key: recoveriesKey, Value: string(value)}, admin.Setting{Key: unharmedKey, Value: strconv.FormatUint(unharmed, 10)})
		slices.SortFunc(settings, func(a, b admin.Setting) int { return cmp.Compare(a.Key, b.Key) })
	}
	return settings
}

// RecountBase rises whenever the shards must count their groups again. A restore's is below that of any recovery.
func (v *View) RecountBase() uint64 {
	base := catalog.Base(v.Version)
	if base == 0 && v.state.Uncounted {
		return 1
	}
	return base
}
