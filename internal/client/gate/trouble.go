package gate

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// A program's exit code does not say whose fault it was. So its client tells the worker whenever a call fails or waits by the
// cluster's fault, and does so before the program hears of it.

// tellWait bounds the wait for a worker that is suspended or stuck.
const tellWait = 2 * time.Second

// TellOfTrouble returns once the worker knows that the running job has met the cluster's trouble, or is gone.
func (c *Client) TellOfTrouble(trouble error) {
	ctx, cancel := context.WithTimeout(context.Background(), tellWait)
	defer cancel()
	_ = c.ask(ctx, new(workmsg.Writer).Begin("trouble").Text("key", c.key).Text("error", trouble.Error()).End()) // The call's own error says more.
}
