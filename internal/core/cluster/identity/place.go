package identity

import (
	"errors"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// notePlace records where the node runs now, and whether that makes it a copy. A disk that was cloned
// block by block keeps its place, so only a new address or new hardware gives it away.
func (l *Loader) notePlace(me *folder.Identity, formerAddr string) {
	place, boot := l.place(folder.DataName), l.bootID()
	copied := me.Place != "" && place != "" && me.Place != place
	sameHardware := slices.Contains(l.Hardware, me.Hardware)
	cloned := boot != me.Boot && (formerAddr != "" && formerAddr != me.Addr || me.Hardware != "" && !sameHardware)
	unrecorded := me.Place == "" && place != "" && me.Marked < wire.Version3 || boot != me.Boot && me.Hardware == "" && len(l.Hardware) > 0
	inPlace := formerAddr == me.Addr && l.MemoryDir == me.MemoryDir && (me.Copy == nil || me.Copy.InPlace)
	switch {
	case !me.Joined:
		me.Copy = nil
	case copied || cloned && me.Copy == nil:
		me.Copy = &folder.CopyState{Nonce: max(l.Env.Random(), 1), Strict: copied}
	case unrecorded && me.Copy == nil:
		me.Copy = &folder.CopyState{Nonce: max(l.Env.Random(), 1), Unrecorded: true}
	}
	if me.Copy != nil {
		me.Copy.InPlace = inPlace
	}
	if len(l.Hardware) == 0 {
		me.Hardware = ""
	} else if !sameHardware {
		me.Hardware = l.Hardware[0]
	}
	me.Place, me.LogPlace, me.Boot, me.MemoryDir = place, l.place(folder.DataName, folder.LogName), boot, l.MemoryDir
}

// place tells a subfolder from its copies, or is empty. It blocks.
func (l *Loader) place(names ...string) string {
	if l.PlaceOf == nil {
		return ""
	}
	return l.PlaceOf(l.Folder.Path(names...))
}

// bootID tells one run of one machine from all others. It is zero if the system has none.
func (l *Loader) bootID() uint64 {
	file, err := l.Env.Memory().Open(wal.BootIDPath)
	if err != nil {
		return 0
	}
	id, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil {
		return 0
	}
	return xxhash.Sum64(id)
}

// NotePlaces records the places of a node's data once it has made them.
func (l *Loader) NotePlaces(me *folder.Identity) {
	me.Place, me.LogPlace = l.place(folder.DataName), l.place(folder.DataName, folder.LogName)
}
