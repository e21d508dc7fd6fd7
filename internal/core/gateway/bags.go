package gateway

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// bagShow answers with a bag's width and span.
type bagShow struct{ readOnly }

func (o *bagShow) check(*preparer) error {
	_, err := o.placement.BagOf(o.Pattern)
	return err
}

func (o *bagShow) start() {
	o.afterSync(func() { o.findBagSpan(o.replyBagSpan, func(refusal *command.Outcome) { o.conclude(0, refusal) }) })
}

// findBagSpan asks the bag's home, if that can have a span.
func (r *Request) findBagSpan(found func(admin.BagSpan), refused func(*command.Outcome)) {
	view, home := r.gateway.cluster.View(), r.span.Home()
	span := admin.BagSpan{Width: view.Width(r.Space, r.signature), Shards: []uint32{home}}
	if view.ClusterVersion < wire.Version4 {
		found(span)
		return
	}
	r.call(home, &command.Spans{Space: r.Space}, func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			refused(&a.Outcome)
			return
		}
		for _, bag := range a.Wide.Bags {
			if string(bag.Signature) != string(r.signature) {
				continue
			}
			for _, part := range bag.Parts {
				if span.Shards = append(span.Shards, part.Shard); part.Order == command.Drain {
					span.Draining = append(span.Draining, part.Shard)
				}
			}
		}
		found(span)
	})
}

func (r *Request) replyBagSpan(span admin.BagSpan) { r.replyJSON(span) }

// bagSet has the catalog record a bag's width, which its home then follows. It answers as bagShow does, once the home has begun to.
type bagSet struct {
	catalogCommand
	width string
}

func (o *bagSet) check(*preparer) error {
	var choice admin.BagChoice
	if err := json.Unmarshal(o.Body, &choice); err != nil {
		return errcode.New(errcode.Invalid, "the bag's settings are malformed: %v", err)
	}
	choice.Space, choice.Pattern, o.width = o.Space, o.Pattern, choice.Width
	o.Body, _ = json.Marshal(choice) // plain data
	return nil
}

func (o *bagSet) start() {
	o.ask(admin.SetBag, o.identifiedBody(), func(_ []byte, err error) {
		if err != nil {
			o.fail(err)
		} else {
			o.awaitHome()
		}
	})
}

func (o *bagSet) cancel() {
	o.fail(errcode.New(errcode.OutcomeUnknown, "the bag's width may have been set, and it is safe to set it again"))
}

func (o *bagSet) awaitHome() {
	o.findBagSpan(func(span admin.BagSpan) {
		open, shards := len(span.Shards)-len(span.Draining), int(o.gateway.cluster.View().Shards)
		if span.Width == o.width && (o.width == admin.Wide && open < min(2, shards) || o.width == admin.Ordered && open > 1) {
			o.after(0, o.awaitHome)
		} else {
			o.replyBagSpan(span)
		}
	}, func(*command.Outcome) { o.fail(wire.ErrDroppedMeanwhile) })
}
