package admin

// The commands of a backup. Any node takes them. They are not safe to repeat in one
// way: each BeginBackup pins another state, which is let go when it is not kept.
const (
	BeginBackup = "backup.begin" // BackupReader → Backup
	ReadBackup  = "backup.read"  // BackupChunk → the chunk's bytes, which are not JSON
	KeepBackup  = "backup.keep"  // BackupPin; due within limits.BackupIdle of the last use
	EndBackup   = "backup.end"   // BackupPin
)

// BackupReader describes the program that takes a backup.
type BackupReader struct {
	// Supports is the highest cluster version whose backups it can label. Absent, it is 1.
	Supports uint32 `json:"supports,omitempty"`
}

// Backup is the cluster at one instant.
type Backup struct {
	Catalog BackupCatalog `json:"catalog"`
	Pin     BackupPin     `json:"pin"`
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
}
