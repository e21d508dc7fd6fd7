package folder

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// OpensInFirstRelease reports whether dir holds a member that release 0.1 may have run last.
func OpensInFirstRelease(disk vfs.FS, dir string) bool {
	me, err := (&Folder{FS: disk, Dir: dir}).ReadIdentity()
	return err == nil && me.Joined && me.Marked < wire.Version2
}

// MembersUnderOldRelease returns the addresses of a cluster whose other nodes may still run a release before 0.5,
// and nil for any other folder. It changes nothing, and leaves damage for the node to report.
func MembersUnderOldRelease(disk vfs.FS, dir string) (addrs []string) {
	f := &Folder{FS: disk, Dir: dir}
	me, err := f.ReadIdentity()
	if err != nil || !me.Joined || me.Separated || me.Marked >= wire.OldestVersion {
		return nil
	}
	state, err := f.ReadCatalog()
	if err != nil {
		return me.Known
	}
	for _, member := range state.Members {
		addrs = append(addrs, member.Addr)
	}
	return addrs
}
