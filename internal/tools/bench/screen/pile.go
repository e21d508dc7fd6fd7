package screen

import (
	"context"

	"github.com/shardline/shardline"
)

// pileBatchJobs keeps a batch of results near 250 kB.
const pileBatchJobs = 500

// Pile writes the results and the best score of the jobs numbered from first up
// to end, as if workers had done them.
func (c Campaign) Pile(ctx context.Context, client *shardline.Client, first, end int64) error {
	var batch shardline.Batch
	bestID, best := int64(-1), -1.0
	for number := first; number < end; number++ {
		id := c.ID(number)
		for pose, docked := int64(0), c.expected(id); pose < Poses; pose++ {
			score := docked.score(pose)
			if score > best {
				bestID, best = id, score
			}
			batch.Text("result").Int(id).Int(pose).Float(score).End()
		}
		if batch.Len() == pileBatchJobs*Poses || number == end-1 {
			if err := client.OutBatch(ctx, &batch); err != nil {
				return err
			}
			batch.Reset()
		}
	}
	_, _, err := client.Update(ctx, shardline.KeepMax(BestPattern, 2, shardline.Tuple{"best", bestID, best}).OrCreate(noBest))
	return err
}
