// Package limits holds every bound that a user can run into. docs/reference/limits.md
// lists the same values.
package limits

import "time"

// Sizes of what a request may carry.
const (
	Fields        = 64      // fields in a tuple or pattern
	TupleBytes    = 1 << 20 // one encoded tuple or pattern
	RequestBytes  = 4 << 20 // the tuples and updates of one out, update or finish
	RequestTuples = 1 << 18 // the tuples of one out or finish
	FrameBytes    = RequestBytes + 2<<20
	NameBytes     = 256   // a named request ID
	HostBytes     = 255   // what is kept of the name of a worker's host
	ErrorBytes    = 4096  // the text kept with a failed try
	Updates       = 64    // updates in one finish
	Reads         = 16    // reads that one job brings
	Stages        = 16    // earlier stages that one wait names
	SettledClaims = 65536 // claims that one request ends
)

// The earlier stages that a space's workers have named, on one shard. Each counts once for every stage that it feeds.
const (
	StageLinks     = 4096
	StageLinkBytes = 4 << 20
)

// Sizes of an answer. A batch ends at whichever bound comes first, and holds at
// least one tuple.
const (
	BatchTuples = 65536
	BatchClaims = 1024
	// BatchJobs and BatchJobBytes bound the jobs that a worker's handler gets at once.
	BatchJobs     = 1 << 16
	BatchJobBytes = 256 << 20
	BatchHeld     = 4096                    // claims in one page of a listing
	BatchParked   = BatchBytes / ErrorBytes // each parked job comes with its error
	BatchBytes    = 1 << 20
	// TopBytes bounds the answer to a top, which is refused rather than cut short.
	TopBytes = 4 << 20
	// The reads in a reply may take ReadBytes, and ClaimReadBytes more for each claim.
	ReadBytes      = 16 << 10
	ClaimReadBytes = 1 << 10
	// KeptBytes is how much a client keeps of the large tuples that its jobs have read.
	KeptBytes = 256 << 20
)

// Large values.
const (
	ValueBytes = 64 << 30
	// A value travels and is stored in pieces of PieceBytes, on up to ValueShards shards.
	PieceBytes, ValueShards = 256 << 10, 64
	// UncachedBytes is the size up to which a value is fetched for each use. That costs no more than asking if it still exists.
	UncachedBytes = 16 << 10
	// CacheBytes is the default size of a machine's cache of values.
	CacheBytes = 10 << 30
	// JobValues is how many values one try of a job may put, and ShardPuts how many may be on their way in or out at one shard.
	JobValues, ShardPuts = 1024, 250_000
	// PutIdle is how long an unfinished put outlasts its client's last word.
	PutIdle = 30 * time.Second
)

// Saved progress. A state has at most ValueBytes.
const (
	// InlineStateBytes is the largest state that travels inside its save.
	InlineStateBytes = 16 << 10
	// One request has at most Saves saves, whose inline states have SavesBytes.
	Saves, SavesBytes = 1024, 1 << 20
)

// Schedules of tuples.
const (
	Priority = 9 // the highest
	Delay    = 366 * 24 * time.Hour
)

// The requests that one client may have outstanding.
const (
	Slots = 16384
	// SpareSlots come on top from cluster version 3, so that blocked calls cannot hold up those that would wake them.
	SpareSlots = 4096
)

// The shape of a cluster.
const (
	DefaultShards  = 64
	Shards         = 4096
	Spaces         = 4096
	SpaceNameBytes = 64
	SpaceKeys      = 64
)

// Claims.
const (
	DefaultLease = 10 * time.Second
	MinLease     = time.Second
	MaxLease     = 7 * 24 * time.Hour
	// LostGatewayLeases is how many lease periods a claim outlives the node that
	// its worker was connected to, because a busy worker cannot reconnect.
	LostGatewayLeases = 6
	// SpareTime is how long a silent worker's claim may outlast the default lease. Together with the time that
	// it takes to notice the silence, and with LostGatewayLeases, that is under five minutes.
	SpareTime = 220 * time.Second
	// DefaultTries is how many failed tries park a job.
	DefaultTries = 5
	// FreeInterruptions is how often a started job may be stopped before that counts as a failed try.
	FreeInterruptions = 3
	// ShardClaims is how many claims one shard holds at once.
	ShardClaims = 1_000_000
	// SpaceClaims is how many claims a space may have even on a shard that others have filled.
	SpaceClaims = 10_000
)

// Request records. A shard remembers a library request for RecordAge. A later retry is refused with
// "outcome unknown". Named IDs never expire. While a shard holds more than CrowdedRecords, or
// CrowdedRecordBytes of answers, it moves those older than CrowdedRecordAge to its disk.
const (
	RecordAge          = 24 * time.Hour
	CrowdedRecordAge   = 10 * time.Minute
	CrowdedRecords     = 100_000
	CrowdedRecordBytes = 32 << 20
	// RecordAgeAfterStart replaces RecordAge until the shard's leader has run for that long.
	RecordAgeAfterStart = 30 * 24 * time.Hour
	// StampLead is how far ahead of the cluster's clock a write's stamp may be.
	StampLead = 24 * time.Hour
)

// The catalog.
const (
	Nodes        = 4096
	Replicas     = 7        // of one shard
	KeyNameBytes = 256      // the first field that a space's key applies to
	SettingBytes = 64 << 10 // one setting, such as a token's record
	CatalogBytes = 4 << 20  // all spaces and settings together
	// NarrowTuples is the size from which a bag may widen by itself.
	NarrowTuples = 1_000_000
	// SpaceBags is how many bags of a space can be wide or have settings of their own, and WideSignatureBytes the largest signature of one.
	SpaceBags, WideSignatureBytes = 1024, 512
	// CatalogRequests is how many creates and changes of settings are remembered, so that each runs once.
	CatalogRequests = 8192
)

// Spaces that share a cluster.
const (
	// One write may take a space 1/QuotaWriteMargin above its quota, and claims are refused from 1/QuotaClaimMargin above it.
	QuotaWriteMargin, QuotaClaimMargin = 10, 4
	// A space refuses writes while its named takes keep KeptQuotas times its quota, and at least LeastKeptBytes.
	KeptQuotas, LeastKeptBytes = 2, 64 << 20
	// UncountedCopyBytes is how much of a named claim's or update's answer is left out of that.
	UncountedCopyBytes = 4 << 10
	QuotaBytes         = 1_000_000_000 << 30
	Share              = 1000
	WorkerSpaces       = 64
	// SpacePauses is how many patterns of a space can be paused, and PauseBytes the longest text of one.
	SpacePauses, PauseBytes = 64, 1024
)

// HTTP.
const (
	HTTPBodyBytes = 16 << 20
	// HTTPTransfer is how long a body or a reply may take to cross the network.
	HTTPTransfer = time.Minute
	// HTTPTimeout applies to a request that has no timeout_ms and waits for no match.
	HTTPTimeout = 30 * time.Second
	// A node runs HTTP requests over at most HTTPSessions client sessions, each with
	// Slots requests, and gives one token HTTPSessionsPerToken of them.
	HTTPSessions         = 1024
	HTTPSessionsPerToken = 4
)

// Files that are loaded.
const (
	RowBytes    = 8 << 20 // one row as it is written, with the columns that are not kept
	FileColumns = 16384   // columns or JSON keys, with those that are not kept
)

// Watches.
const (
	WatchedBags      = 256     // bags with tuples that the pattern admits on one shard
	WatchCursorBytes = 1 << 20 // a cursor at the end of a page
	// WatchedMoves is how many of a space's batches with a new priority a shard remembers.
	WatchedMoves = 16384
	// WatchedLeaders is how many of its earlier leaders a shard that has been watched remembers.
	WatchedLeaders = 1024
)

// KeptTuples is the highest N for a bag that keeps only its best N.
const KeptTuples = 100_000

// TopTuples is how many best tuples an export can keep.
const TopTuples = 10_000_000

// Programs run by `shardline work`.
const (
	OutputBytes = 4 * RequestBytes // what one job may print on standard output
	WorkerJobs  = 4096             // jobs that one worker runs at once
)

// Connections to a node.
const (
	// ClientMemoryBytes is how much of a node's --memory allows one connection.
	ClientMemoryBytes = 24 << 10
	// HandshakeTime is how long a new connection may take to say what it is.
	HandshakeTime = 10 * time.Second
	// HandshakeSignGap is the time between the signs of life that a node gives a TLS handshake which waits for its turn.
	HandshakeSignGap = 2 * time.Second
	// LargeFrameTime is how long a frame over 64 KiB may make no progress.
	LargeFrameTime = 30 * time.Second
)

// Backups.
const (
	// Backups is how many may be copying at once.
	Backups = 4
	// BackupIdle is how long nodes keep a backup's state after its program has gone silent.
	BackupIdle = time.Minute
)
