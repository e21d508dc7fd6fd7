package wire

// The request ID of a load's batch is LoadBatch, its plan's ID, and its first row. A plan's ID is hexadecimal,
// but from release 0.3 on it starts with UnnumberedPlan if the rows get no numbers. So a shard can tell from
// the names that it has recorded, those from NumberedBatchesFrom up to NumberedBatchesEnd, whether it may have numbered jobs.
const (
	LoadBatch           = "load/"
	UnnumberedPlan      = "u"
	NumberedBatchesFrom = LoadBatch + "0"
	NumberedBatchesEnd  = LoadBatch + "g"
)
