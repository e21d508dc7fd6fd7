package shardline

import "context"

// PastOf lets a test ask what a loop would, without waiting for the loop to give up.
func (c *Client) PastOf(ctx context.Context, p Pattern) uint8 {
	stage, _ := parsePattern(p) // tests pass valid ones
	return c.pastOf(ctx, stage)
}
