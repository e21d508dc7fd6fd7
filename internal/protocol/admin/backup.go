package admin

import "time"

// The commands of a backup. Any node takes them. They are not safe to repeat in one
// way: each BeginBackup pins another state, which is let go when it is not kept.
const (
	BeginBackup = "backup.begin" // BackupReader → Backup
	ReadBackup  = "backup.read"  // BackupChunk → the chunk's bytes, which are not JSON
	KeepBackup  = "backup.keep"  // BackupPin; due within limits.BackupIdle of the last use
	EndBackup   = "backup.end"   // BackupPin
)

// GetBackups gives Backups. Any token may ask, from cluster version 6 on.
const GetBackups = "backup.get"

const (
	// BackupMarkKey is the Setting that holds a BackupMark. The backup's program writes it, and a restore leaves it out.
	BackupMarkKey = "backup"
	// OriginsKey is the Setting with the names of the clusters from which this one was restored, between spaces.
	OriginsKey = "origins"
	// LastSpacesKey is the Setting with Backups.LastSpaces, as JSON.
	LastSpacesKey = "origins/last-spaces"
)

// BackupMark says how far a cluster's backups have come.
type BackupMark struct {
	// Taken is the instant of the last backup that was stored.
	Taken time.Time `json:"taken,omitzero"`
	// Folder gets continuous backups, Every apart, since the time Since. Backups to other folders then leave the mark alone.
	Folder string        `json:"folder,omitempty"`
	Every  time.Duration `json:"every,omitempty"`
	Since  time.Time     `json:"since,omitzero"`
	// Begun rises before each continuous backup catches its instant, and Stored is the number of the last that is safe.
	// So all that happened before Begun was read is safe once Stored has passed that.
	Begun  uint64 `json:"begun,omitempty"`
	Stored uint64 `json:"stored,omitempty"`
	// Supports is the BackupReader's of the program that takes them. Release 0.6 leaves it out.
	Supports uint32 `json:"supports,omitempty"`
}

// IsContinuous reports whether drains must wait for backups.
func (m BackupMark) IsContinuous() bool { return m.Every > 0 }

// Backups is what any client may know of a cluster's backups. It has no Folder.
type Backups struct {
	BackupMark
	Origins []string `json:"origins,omitempty"`
	// LastSpaces has the highest space ID that each origin had given out at the instant of its backup. Release 0.6 noted none.
	LastSpaces map[string]uint64 `json:"last_spaces,omitempty"`
	Lineage
}

// BackupReader describes the program that takes a backup.
type BackupReader struct {
	// Supports is the highest cluster version whose backups it can label. Absent, it is 1.
	Supports uint32 `json:"supports,omitempty"`
	// Follows is the Cut of its last instant. Only a shard that has passed through that builds on a parent.
	Follows uint64 `json:"follows,omitempty"`
	// Salt is random, and goes into the new Cut. Clones of a running node draw the same numbers.
	Salt uint64 `json:"salt,omitempty"`
}

// Backup is the cluster at one instant.
type Backup struct {
	Catalog BackupCatalog `json:"catalog"`
	Pin     BackupPin     `json:"pin"`
	// Cut is a random name for the instant, from cluster version 6 on.
	Cut uint64 `json:"cut,omitempty"`
	// Clocks are the readings at the instant of the nodes that took part. Those of release 0.6 give none.
	Clocks []time.Time `json:"clocks,omitempty"`
	Lineage
}

// Lineage tells a cluster from those that run on copies of its folders. Nodes of release 0.6 give none.
type Lineage struct {
	Branch string `json:"branch,omitempty"`
	// Ancestors are the branches that it has gone on from.
	Ancestors []string `json:"ancestors,omitempty"`
	// Recovery rises with each recovery.
	Recovery uint64 `json:"recovery,omitempty"`
}

// MayDifferFrom reports whether the cluster may have another history than the branch that a file has recorded.
// Release 0.6 recorded none, and only a cluster that was never copied, moved or recovered is sure to be that one.
func (l Lineage) MayDifferFrom(branch string) bool {
	if branch == "" {
		return len(l.Ancestors) > 0
	}
	return l.Branch != "" && l.Branch != branch
}

// BackupsQuestion is the body of GetBackups.
type BackupsQuestion struct {
	// Fresh has the catalog's leader confirm even that backups are not continuous. Nodes of release 0.6 ignore it.
	Fresh bool `json:"fresh,omitempty"`
}

// BackupCatalog is what a backup holds besides its shards.
type BackupCatalog struct {
	Cluster  string  `json:"cluster"`
	Replicas int     `json:"replicas"`
	Spaces   []Space `json:"spaces"`
	// LastSpace is the highest space ID ever given out.
	LastSpace uint64    `json:"last_space"`
	Settings  []Setting `json:"settings"`
	// ClusterVersion is at least that of every shard's snapshot. Absent, it is 1.
	ClusterVersion uint32      `json:"cluster_version,omitempty"`
	Bags           []BagRecord `json:"bags,omitempty"`
}

// BackupPin says where a backup's shards wait to be read. Holders has a node ID for each shard.
type BackupPin struct {
	ID      uint64   `json:"id"`
	Holders []uint64 `json:"holders"`
}

// BackupChunk asks for a shard's next chunk, or for its latest again. Number counts
// from 0. Asking for the one after the last frees the shard, and gives no bytes.
type BackupChunk struct {
	ID     uint64 `json:"id"`
	Holder uint64 `json:"holder"`
	Shard  uint32 `json:"shard"`
	Number uint64 `json:"number"`
	// Parent may come with the first chunk. It describes a snapshot from the instant that the reader follows, or from
	// one on which that was built, whose tuples the node may leave out.
	Parent []byte `json:"parent,omitempty"`
}
