package identity

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Flags are saved in the identity, whose values stand in for zero ones.
type Flags struct {
	Addr, Zone  string
	Join        []string
	GatewayOnly bool
	// Forget names the fields whose zero values replace the saved ones.
	Forget struct{ Zone, Join, GatewayOnly bool }
}

// Loader finds out who a starting node is, and repairs its folder if it must. Its methods block.
type Loader struct {
	Env    env.Env
	Folder *folder.Folder
	Log    *slog.Logger
	Flags  Flags
	// These are as in cluster.Config.
	MemoryDir string
	PlaceOf   func(dir string) string
	Hardware  []string
	Replicas  int
	Supports  uint32
}

// Load returns who the node is, and the saved catalog if it has joined. damage is what an earlier attempt to open it found.
func (l *Loader) Load(damage error) (me folder.Identity, state *catalog.State, err error) {
	if err := l.Folder.RefuseUnfinishedRestore(); err != nil {
		return me, nil, err
	}
	if err := l.reuniteWithLog(); err != nil {
		return me, nil, err
	}
	state, stateErr := l.Folder.ReadCatalog()
	if stateErr != nil && !folder.Lost(stateErr) {
		return me, nil, stateErr
	}
	me, err = l.Folder.ReadIdentity()
	switch {
	case err != nil && !folder.Lost(err):
		return me, nil, err
	case err != nil:
		me = folder.Identity{ID: l.newID(), Fresh: true}
		if l.Folder.HasData() {
			damage, me.Replicas = err, l.likelyReplicas()
		}
	case me.Marked > l.Supports:
		return me, nil, folder.UnknownFormat(l.Folder.Path(folder.IdentityName), me.Marked, l.Supports)
	case me.Condemned != "":
		damage = errors.New(me.Condemned)
	case me.Joined && stateErr != nil:
		damage = stateErr
	case state != nil && me.Former != 0 && state.Member(uint64(me.Former)) != nil && state.Member(uint64(me.ID)) == nil:
		l.Log.Info("the data that this node had lost is back")
		me.ID, me.Former, me.Joined = me.Former, 0, true
	}
	if me.Joined {
		same := map[string]bool{
			folder.DataName: me.Place != "" && me.Place == l.place(folder.DataName),
			folder.LogName:  me.LogPlace != "" && me.LogPlace == l.place(folder.DataName, folder.LogName),
		}
		if err := cmp.Or(l.refuseRunningOriginal(me), l.Folder.RefuseMissingDisk(same)); err != nil {
			return me, nil, err
		}
		if _, err := l.Folder.FS.Stat(l.Folder.Path(folder.DataName, folder.LogName)); damage == nil && errors.Is(err, fs.ErrNotExist) {
			damage = err // Opening the log would leave an empty folder, which passes for a missing disk.
		}
	}
	// A node that never joined may have the catalog of a founding that it did not finish.
	if state != nil && (me.Joined || me.Fresh && damage != nil) {
		me.Remember(state)
	}
	formerAddr := me.Addr
	if err = l.Flags.applyTo(&me); err != nil {
		return me, nil, err
	}
	if damage != nil {
		if me, err = l.startAfresh(me, damage); err != nil {
			return me, nil, err
		}
	}
	l.notePlace(&me, formerAddr)
	if !me.Joined {
		state = nil
	}
	if err = l.Folder.WriteIdentity(me); err != nil {
		if !me.Joined {
			return me, nil, err
		}
		l.Log.Warn("cannot save the node's flags", "error", err) // a full disk must not keep a node from starting
	}
	if state != nil {
		// This makes or mends the catalog's copy. If it fails, the file that was read is still there.
		_ = l.Folder.WriteCatalog(wire.Append(nil, state))
	}
	return me, state, l.Folder.MakeData()
}

// likelyReplicas stands in for the cluster's number of replicas, if both the identity and the catalog are lost.
func (l *Loader) likelyReplicas() int {
	if wal.IsOnlyCopy(l.Folder.FS, l.Folder.Path(folder.DataName, folder.LogName)) {
		return 1
	}
	return l.Replicas
}

func (l *Loader) newID() NodeID { return NodeID(max(l.Env.Random(), 1)) }

// startAfresh gives up an identity and its data. Raft assumes that a member never
// forgets, so the node can only go on as another one.
func (l *Loader) startAfresh(me folder.Identity, damage error) (folder.Identity, error) {
	if err := me.RefuseRepair(damage); err != nil {
		return me, err
	}
	if me.Joined {
		me.Former, me.Displaced = me.ID, me.ID
	}
	l.Log.Warn("setting this node's data aside; it will rejoin as a new node and copy its replicas from the others", "cause", damage)
	me.ID, me.Fresh, me.Joined, me.Repaired, me.Condemned = l.newID(), true, false, true, damage.Error()
	if err := l.Folder.WriteIdentity(me); err != nil {
		return me, err
	}
	me.Condemned = ""
	to := l.Folder.AsidePath(uint64(me.ID))
	if damage.Error() == errOtherBranch.Error() { // The identity keeps only the text.
		to = l.Folder.OtherBranchPath(uint64(me.ID))
	}
	return me, l.Folder.SetAside(to)
}

func (flags *Flags) applyTo(me *folder.Identity) error {
	me.Addr, me.Zone = cmp.Or(flags.Addr, me.Addr), cmp.Or(flags.Zone, me.Zone)
	if slices.ContainsFunc(flags.Join, func(addr string) bool { return !slices.Contains(me.Join, addr) }) {
		me.Rehearsal = 0
	}
	if len(flags.Join) > 0 || flags.Forget.Join {
		me.Join = flags.Join
	}
	if flags.Forget.Zone {
		me.Zone = ""
	}
	switch {
	case me.Addr == "":
		return errors.New("a new node needs an address")
	case flags.GatewayOnly && !me.GatewayOnly && me.Joined:
		return errors.New("a node that holds replicas cannot become a gateway only; remove it, and start one from an empty folder")
	case flags.Forget.GatewayOnly && me.GatewayOnly && me.Joined:
		return errors.New("a node that joined as a gateway only cannot come to hold replicas; remove it, and start one from an empty folder")
	}
	me.GatewayOnly = me.GatewayOnly && !flags.Forget.GatewayOnly || flags.GatewayOnly
	return nil
}

// MirrorDir keeps a separated or suspected copy from the mirror of its original, which has the same NodeID.
func (l *Loader) MirrorDir(me folder.Identity) string {
	name := me.OwnMirror
	if me.Separated {
		name = me.Cluster
	}
	if name == 0 || l.MemoryDir == "" {
		return l.MemoryDir
	}
	return l.Folder.FS.PathJoin(l.MemoryDir, catalog.ClusterName(name))
}

// refuseRunningOriginal keeps a copy from starting on the machine where its original runs, or
// the reverse. One copy would be ignored, but the copies of all nodes would vouch for each other.
func (l *Loader) refuseRunningOriginal(me folder.Identity) error {
	if dir := l.MirrorDir(me); dir != "" && wal.MirrorInUse(l.Env.Memory(), dir, uint64(me.ID)) {
		return fmt.Errorf("another process on this machine runs the node in %s, from a copy of that folder or from its original; "+
			"stop that one, or make a second cluster with `shardline backup` and `shardline restore`", l.Folder.Dir)
	}
	return nil
}

// reuniteWithLog makes the node the member that it was before, if that one's log is back. Its successor's log is
// then out of sight. The cluster treats it as any folder whose place an empty one took. It is safe to repeat.
func (l *Loader) reuniteWithLog() error {
	f := l.Folder
	me, err := f.ReadIdentity()
	if err != nil || me.Displaced == 0 || me.Marked > l.Supports || NodeID(wal.Owner(f.FS, f.Path(folder.DataName, folder.LogName))) != me.Displaced {
		return nil //nolint:nilerr // The caller reads the identity again.
	}
	aside := f.AsidePath(uint64(me.ID))
	if _, err := f.FS.Stat(aside); folder.Lost(err) {
		return nil
	} else if err != nil {
		return err
	}
	if err := f.TakeBack(aside, f.AsidePath(l.Env.Random())); err != nil {
		return err
	}
	l.Log.Info("the log that this node had lost is back")
	me.ID, me.Displaced, me.Former, me.Joined = me.Displaced, 0, 0, true
	return f.WriteIdentity(me)
}
