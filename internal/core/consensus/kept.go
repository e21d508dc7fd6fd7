package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/core/wal"
)

// The member that lags may come to have its group's only sound store, and the log that would bring it up to date
// has a bound. So once half of that bound is used, each replica writes its checkpoint into the log's folder, and
// again whenever the log after that one has grown as long. Unless whole ones are cheap, these kept snapshots form a
// chain, in which each leaves out the tuples of those before it. A stateless leader sends them one after another,
// in place of the entries that it has released. Nothing waits for any of this, and the log's bounds do not change.

const keptSuffix, keptDraftName = ".snapshot", "snapshot.tmp"

type keptSnapshots struct {
	// byGroup has no empty chain.
	byGroup map[uint32]keptChain
	// draft is the one being written, or nil.
	draft *keptDraft
	// unwanted are the files that await deletion, whose names a draft must not take meanwhile.
	unwanted keptChain
	removing bool
	// onceRemoved waits for that deletion, if it is not nil.
	onceRemoved func()
	// failedAt is the log's last segment at each group's last failure.
	failedAt map[uint32]uint32
	// room is what all these files could take when the disk was last measured.
	room int64
}

type keptSnapshot struct {
	header
	encoded []byte
	path    string
	bytes   int64
	// base is the entry whose tuples a partial snapshot leaves out, and is zero for a whole one.
	base entryID
}

// keptChain is in the order of the log.
type keptChain []keptSnapshot

func (c keptChain) bytes() (bytes int64) {
	for _, kept := range c {
		bytes += kept.bytes
	}
	return bytes
}

// end is the index to which the chain leads.
func (c keptChain) end() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Applied
}

// upTo counts the snapshots that go no further than index.
func (c keptChain) upTo(index uint64) (count int) {
	for count < len(c) && c[count].Applied <= index {
		count++
	}
	return count
}

// add ends a group's chain with a snapshot, which replaces those after its base.
func (k *keptSnapshots) add(group uint32, kept keptSnapshot) {
	k.trim(group, 0, k.byGroup[group].upTo(kept.base.index))
	k.unwanted = slices.DeleteFunc(k.unwanted, func(old keptSnapshot) bool { return old.path == kept.path })
	k.byGroup[group] = append(k.byGroup[group], kept)
}

// trim gives up all of a group's chain but [from, end).
func (k *keptSnapshots) trim(group uint32, from, end int) {
	chain := k.byGroup[group]
	k.unwanted = append(append(k.unwanted, chain[:from]...), chain[end:]...)
	if k.byGroup[group] = chain[from:end]; from == end {
		delete(k.byGroup, group)
	}
}

// keptPath gives a whole snapshot the name that release 0.3 knows.
func (h *Host) keptPath(group uint32, kept keptSnapshot) string {
	name := fmt.Sprint(group)
	if kept.base.index > 0 {
		name = fmt.Sprint(group, "-", kept.Applied)
	}
	return h.env.Disk().PathJoin(h.config.Dir, name+keptSuffix)
}

// OwnsName reports whether a Host would use a file of this name in Config.Dir.
func OwnsName(name string) bool {
	return wal.OwnsName(name) || strings.HasSuffix(name, keptSuffix) || name == keptDraftName
}

func (h *Host) draftPath() string { return h.env.Disk().PathJoin(h.config.Dir, keptDraftName) }

// keptGroup returns the group whose snapshot has this file name.
func keptGroup(name string) (group uint32, ok bool) {
	name, ok = strings.CutSuffix(name, keptSuffix)
	digits, _, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), ok && err == nil
}

// openKept finds the kept snapshots, and completes the logs that begin just after one.
func (h *Host) openKept(found foundLogs) error {
	k, disk := &h.kept, h.env.Disk()
	names, err := disk.List(h.config.Dir)
	if slices.Contains(names, keptDraftName) {
		_ = disk.Remove(h.draftPath()) // If it stays, it only takes room.
	}
	k.byGroup, k.failedAt = map[uint32]keptChain{}, map[uint32]uint32{}
	var files keptChain
	for _, name := range slices.Sorted(slices.Values(names)) {
		if _, isKept := keptGroup(name); isKept {
			files = append(files, h.readKept(disk.PathJoin(h.config.Dir, name)))
		}
	}
	slices.SortStableFunc(files, func(a, b keptSnapshot) int { return cmp.Compare(a.Applied, b.Applied) })
	for _, kept := range files {
		if kept.Applied == 0 {
			k.unwanted = append(k.unwanted, kept)
			continue
		}
		group, _ := keptGroup(disk.PathBase(kept.path))
		k.add(group, kept)
		if l := found[group]; l != nil && l.base == (entryID{index: kept.Applied}) {
			l.base.term = kept.Term
		}
	}
	return err
}

// readKept returns a zero header for a file that cannot be read.
func (h *Host) readKept(path string) keptSnapshot {
	kept := keptSnapshot{path: path}
	reader := kept.reader(h.env.Disk())
	defer reader.Close()
	if info, err := reader.disk.Stat(path); err == nil {
		kept.bytes = info.Size()
	}
	kept.encoded, kept.base, _ = reader.open()
	kept.header, _ = parseHeader(kept.encoded)
	return kept
}

// isOnTheWay reports whether a snapshot is from before the log, or agrees with it.
func (r *replica) isOnTheWay(kept keptSnapshot) bool {
	return kept.Applied < r.log.base.index || r.log.term(kept.Applied) == kept.Term
}

// keptFor returns the snapshot that would take a follower nearer to where this log begins.
func (r *replica) keptFor(f *follower) (kept keptSnapshot, ok bool) {
	chain := r.host.kept.byGroup[r.group]
	if chain.end() <= f.match {
		return kept, false
	}
	kept = chain[chain.upTo(f.match)]
	_, listed := kept.byID(f.ID)
	return kept, listed && !f.stateless && !f.lacksBase && r.isOnTheWay(kept)
}

var errNotKept = errors.New("no kept snapshot is of use to the follower")

// snapshot returns the one to send to a follower, its index, and its base if it is partial.
func (r *replica) snapshot(to *follower) (source snapshotSource, index uint64, base entryID, err error) {
	if !r.stateless() {
		source, err = r.shard.Export()
		return source, r.saved.Applied, base, err
	}
	kept, ok := r.keptFor(to)
	if !ok {
		return nil, 0, base, errNotKept
	}
	return kept.reader(r.host.env.Disk()), kept.Applied, kept.base, nil
}

// keptFailed gives up a chain that cannot be read. Another replica may have a sound one.
func (h *Host) keptFailed(s *snapshotSend, err error) {
	h.config.Log.Warn("cannot read the snapshot that was kept for a replica", "group", s.r.group, "error", err)
	delete(h.kept.byGroup, s.r.group) // The files stay, so a restart tries them again.
	s.to.snapshotIndex = 0
	h.endSend(s)
}
