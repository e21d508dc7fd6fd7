package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/durable"
)

// What a data folder holds. All that belongs to one identity is under dataName.
const (
	lockName     = "LOCK"
	identityName = "identity"
	dataName     = "data"
	logName      = "log"
	storeName    = "store"
	catalogName  = "catalog"
	asidePrefix  = "set-aside-"
	// otherBranchPrefix names data that no other node may have, which is never deleted.
	otherBranchPrefix = "other-branch-"
	// copySuffix names the second copy of the identity and of the catalog.
	copySuffix = ".copy"
	// newSuffix names a file until it is complete.
	newSuffix = ".new"
)

var errDamaged = errors.New("the file is damaged")

// identity is who a node is and how it was last started.
type identity struct {
	ID NodeID `json:"id"`
	// Cluster outlives ID, so that a repaired node goes back to the same cluster.
	Cluster uint64 `json:"cluster,omitempty"`
	// Joined is set once the catalog has been saved under this ID.
	Joined bool `json:"joined,omitempty"`
	// Newcomer is set from then until the cluster has been seen whole; see readiness.go.
	Newcomer bool `json:"newcomer,omitempty"`
	// Replicas is the cluster's, kept here in case the catalog is damaged.
	Replicas int `json:"replicas,omitempty"`
	// Repaired nodes once had data, so they never found a cluster.
	Repaired bool `json:"repaired,omitempty"`
	// Former is the ID that a repaired node had, until it has joined again. If that
	// ID's data returns first, the node is that member once more.
	Former NodeID `json:"former,omitempty"`
	// Displaced is the ID whose data was set aside under this one's name; see returned_log.go.
	Displaced NodeID `json:"displaced,omitempty"`
	// Separated is set in a copy of a cluster that has become one of its own.
	Separated bool `json:"separated,omitempty"`
	// OwnMirror names the folder of the mirror, if the usual one may be an original's; see SuspectCopies.
	OwnMirror uint64 `json:"own_mirror,omitempty"`
	// Branch is nil in the history that the cluster was founded with. Copy is set until a
	// node that may be a copy has settled. See branch.go.
	Branch *branch    `json:"branch,omitempty"`
	Copy   *copyState `json:"copy,omitempty"`
	// Place, LogPlace and Boot are those of the data, its log and the machine at the last start.
	Place    string `json:"place,omitempty"`
	LogPlace string `json:"log_place,omitempty"`
	Boot     uint64 `json:"boot,omitempty"`
	// MemoryDir is where the mirror was at the last start.
	MemoryDir string `json:"memory_dir,omitempty"`
	// Condemned says why the data must be set aside at the next start.
	Condemned string `json:"condemned,omitempty"`
	// Marked is the cluster version that a program must support to use the folder. It is
	// also the file's format, which is what older programs look at.
	Marked uint32 `json:"marked,omitempty"`
	// Known are the addresses of some members.
	Known []string `json:"known,omitempty"`

	Addr        string   `json:"addr"`
	Zone        string   `json:"zone,omitempty"`
	Join        []string `json:"join,omitempty"`
	GatewayOnly bool     `json:"gateway_only,omitempty"`

	// fresh is set if ID was chosen at this start. It is not saved.
	fresh bool
}

// folder is a locked data folder. Its methods block.
type folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
}

func lockFolder(disk vfs.FS, dir string) (*folder, error) {
	f := &folder{fs: disk, dir: dir}
	if err := f.refuseForeignFiles(); err != nil {
		return nil, err
	}
	if err := durable.MakeDir(disk, dir); err != nil {
		return nil, err
	}
	var err error
	if f.lock, err = disk.Lock(f.path(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock the data folder %s; is another process using it? %w", dir, err)
	}
	return f, nil
}

func (f *folder) path(names ...string) string {
	return f.fs.PathJoin(append([]string{f.dir}, names...)...)
}

func (f *folder) write(path string, content []byte) error {
	return f.writeAs(wire.Version1, path, content)
}

// writeAs replaces a file atomically and durably. The first line is a checksum of
// the rest, and the second is the format.
func (f *folder) writeAs(format uint32, path string, content []byte) error {
	body := append(fmt.Appendf(nil, "%d\n", format), content...)
	file, err := f.fs.Create(path+newSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(fmt.Appendf(nil, "%016x\n", xxhash.Sum64(body)), body...))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err = f.fs.Rename(path+newSuffix, path); err != nil {
		return err
	}
	return durable.SyncDir(f.fs, f.fs.PathDir(path))
}

func (f *folder) read(path string) ([]byte, error) {
	file, err := f.fs.Open(path)
	if err != nil {
		return nil, err
	}
	all, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	sum, body, _ := bytes.Cut(all, []byte("\n"))
	if string(sum) != fmt.Sprintf("%016x", xxhash.Sum64(body)) {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	line, content, _ := bytes.Cut(body, []byte("\n"))
	if format, err := strconv.ParseUint(string(line), 10, 32); err != nil || format > wire.LatestVersion {
		return nil, unknownFormat(path, uint32(format), wire.LatestVersion)
	}
	return content, nil
}

// writeTwice writes a file's copy first, so that the copy is never the older one.
func (f *folder) writeTwice(format uint32, path string, content []byte) error {
	if err := f.writeAs(format, path+copySuffix, content); err != nil {
		return err
	}
	return f.writeAs(format, path, content)
}

// readEither reads a file, or its copy if it is missing or damaged.
func (f *folder) readEither(path string) ([]byte, error) {
	content, err := f.read(path)
	if !lost(err) {
		return content, err
	}
	content, copyErr := f.read(path + copySuffix)
	if lost(copyErr) {
		return nil, err
	}
	return content, copyErr
}

func unknownFormat(path string, format, latest uint32) error {
	return fmt.Errorf("%s has format %d, and this build reads formats up to %d; use a newer one", path, format, latest)
}

// lost reports whether err from read means that the file is missing or damaged.
func lost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) }

func (f *folder) readIdentity() (id identity, err error) {
	content, err := f.readEither(f.path(identityName))
	if err == nil {
		err = json.Unmarshal(content, &id)
	}
	return id, err
}

func (f *folder) writeIdentity(id identity) error {
	content, err := json.Marshal(id)
	if err != nil {
		return err
	}
	return f.writeTwice(wire.OrVersion1(id.Marked), f.path(identityName), append(content, '\n'))
}

func (f *folder) readCatalog() (*catalog.State, error) {
	content, err := f.readEither(f.path(dataName, catalogName))
	if err != nil {
		return nil, err
	}
	return decodeState(content)
}

func (f *folder) writeCatalog(encoded []byte) error {
	return f.writeTwice(wire.Version1, f.path(dataName, catalogName), encoded)
}

// hasData is true if in doubt.
func (f *folder) hasData() bool {
	names, err := f.contents(dataName)
	return len(names) > 0 || err != nil
}

func (f *folder) makeData() error { return durable.MakeDir(f.fs, f.path(dataName)) }

// setAside moves the data out of the way, and keeps it in case no other copy is left. A user's files stay where they are.
func (f *folder) setAside(to string) error {
	names, err := f.contents(dataName)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(dataNames, baseName(name)) })
	switch len(own) {
	case 0:
		return nil
	case len(names):
		return errors.Join(f.fs.Rename(f.path(dataName), to), durable.SyncDir(f.fs, f.dir))
	}
	if err := durable.MakeDir(f.fs, to); err != nil {
		return err
	}
	for _, name := range own {
		if err := f.fs.Rename(f.path(dataName, name), f.fs.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(f.fs, to), durable.SyncDir(f.fs, f.path(dataName)))
}

func (f *folder) asidePath(tag uint64) string {
	return f.path(fmt.Sprintf("%s%016x", asidePrefix, tag))
}

func (f *folder) removeSetAside() error {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		if asideName.MatchString(name) {
			err = errors.Join(err, f.fs.RemoveAll(f.path(name)))
		}
	}
	return err
}

func decodeState(encoded []byte) (*catalog.State, error) {
	state := new(catalog.State)
	_, err := state.UnmarshalMsg(encoded)
	return state, err
}
