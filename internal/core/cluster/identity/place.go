package identity

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/wal"
)

// notePlace records where the node runs now, and whether that makes it a copy. A disk that was cloned
// block by block keeps its place, but needs another machine and address to run beside its original.
func (l *Loader) notePlace(me *folder.Identity, formerAddr string) {
	place, boot := l.place(folder.DataName), l.bootID()
	copied := me.Place != "" && place != "" && me.Place != place
	cloned := formerAddr != "" && formerAddr != me.Addr && boot != me.Boot
	inPlace := formerAddr == me.Addr && l.MemoryDir == me.MemoryDir && (me.Copy == nil || me.Copy.InPlace)
	switch {
	case !me.Joined:
		me.Copy = nil
	case copied || cloned && me.Copy == nil:
		me.Copy = &folder.CopyState{Nonce: max(l.Env.Random(), 1), Strict: copied}
	}
	if me.Copy != nil {
		me.Copy.InPlace = inPlace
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
