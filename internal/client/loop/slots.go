package loop

import (
	"hash/maphash"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

var jobSeed = maphash.MakeSeed()

// HashJob stands for a job in what a worker remembers. It differs between processes.
func HashJob(job []any) uint64 {
	encoded, _ := tuple.Append(nil, job...) // it came from the cluster
	return maphash.Bytes(jobSeed, encoded)
}
