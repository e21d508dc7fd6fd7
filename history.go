package shardline

import (
	"context"
	"iter"

	"github.com/shardline/shardline/internal/client/history"
)

// Try is the record of one run of a job: its Job, Ending, Number, Host, Started, Wall, Batch and Error. A job
// that ran in a process of its own also has CPU, PeakBytes and Output. docs/reference/workers.md describes them.
type Try = history.Try

// WithRecord makes Work keep a record of each try, for [Client.History] and [Client.Slowest].
func WithRecord() Option {
	return func(o options) options { o.work.record = true; return o }
}

// History yields the recorded tries of the jobs that match, in no particular order. An error is the last item.
func (c *Client) History(ctx context.Context, jobs Pattern) iter.Seq2[Try, error] {
	return func(yield func(Try, error) bool) {
		records, err := history.Pattern(jobs)
		if err != nil {
			yield(Try{}, err)
			return
		}
		for record, err := range c.Scan(ctx, records) {
			if err != nil {
				yield(Try{}, err)
			}
			if err != nil || !yield(history.Decode(record), nil) {
				return
			}
		}
	}
}

// Slowest returns the n longest of those tries, longest first.
func (c *Client) Slowest(ctx context.Context, jobs Pattern, n int) (tries []Try, err error) {
	pattern, err := history.Pattern(jobs)
	if err != nil {
		return nil, err
	}
	records, err := c.Top(ctx, pattern, Ranking{Field: history.WallField, Max: n, StrictTypes: true})
	for _, record := range records {
		tries = append(tries, history.Decode(record))
	}
	return tries, err
}
