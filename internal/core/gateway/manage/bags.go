package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// bagShow answers with a bag's settings and span.
type bagShow struct{ readOnly }

func (o *bagShow) check(*preparer) error {
	_, err := o.placement.BagOf(o.Pattern)
	return err
}

func (o *bagShow) start() {
	o.afterSync(func() { o.findBagSpan(o.replyBagSpan, func(refusal *command.Outcome) { o.conclude(0, refusal) }) })
}

// findBagSpan asks the bag's home.
func (r *Request) findBagSpan(found func(admin.BagSpan), refused func(*command.Outcome)) {
	view, home := r.gateway.cluster.View(), r.span.Home()
	span := admin.BagSpan{Width: view.Width(r.Space, r.signature), Shards: []uint32{home}}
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
		r.call(home, &command.Describe{Bag: r.bag()}, func(a *command.Answer) {
			if a.Outcome.Status != command.Done {
				refused(&a.Outcome)
				return
			}
			// The home follows the catalog, unless a recovery has taken that back in time.
			if span.Cap = view.Cap(r.Space, r.signature); a.Shown.Description.Cap.Serial > span.Serial {
				span.Cap = admin.Cap(a.Shown.Description.Cap)
			}
			span.Serial = 0
			if intent := view.Intent(r.Space, r.signature); intent.IsOpen() {
				intent.Cap.Serial = 0
				span.Pending = &intent.Cap
			}
			found(span)
		})
	})
}

func (r *Request) bag() command.Bag { return command.Bag{Space: r.Space, Signature: r.signature} }

func (r *Request) replyBagSpan(span admin.BagSpan) {
	body, _ := json.Marshal(span) // plain data
	r.reply(&wire.Reply{Body: body, Changed: r.gateway.cluster.View().IsListed(r.Space, r.signature)})
}

// bagSet has the catalog record a bag's settings, which its home then follows. It answers as bagShow does, once the home has begun to.
type bagSet struct {
	catalogCommand
	choice admin.BagChoice
	// cap has no Serial if the bag's is to stay as it is. See caps.go.
	cap admin.Cap
	// lastSerial is the highest on the bag's shards.
	lastSerial uint64
}

func (o *bagSet) check(*preparer) error {
	if err := json.Unmarshal(o.Body, &o.choice); err != nil {
		return errcode.New(errcode.Invalid, "the bag's settings are malformed: %v", err)
	}
	o.choice.Space, o.choice.Pattern, o.choice.After = o.Space, o.Pattern, 0
	signature, err := o.placement.BagOf(o.Pattern)
	if err == nil {
		o.cap, err = o.choice.Cap(signature)
	}
	return err
}

func (o *bagSet) start() {
	if o.cap.Serial == 0 {
		o.record(o.awaitHome)
		return
	}
	o.afterSync(func() {
		if o.gateway.clusterVersion() < wire.Version6 && o.cap.Keep > 0 {
			o.fail(wire.ErrNeedsUpgrade)
		} else {
			o.checkCap(func() { o.record(func() { o.awaitCap(o.awaitHome) }) })
		}
	})
}

func (o *bagSet) record(next func()) {
	// Copies of the request may find different serials, so those are no part of its identity.
	o.Body, _ = json.Marshal(o.choice) // plain data
	body := fmt.Appendf(bytes.TrimSuffix(o.identifiedBody(), []byte("}")), `,"after":%d}`, o.lastSerial)
	o.ask(admin.SetBag, body, func(_ []byte, err error) {
		if err != nil {
			o.fail(err)
		} else {
			next()
		}
	})
}

func (*bagSet) isSetting() {}

func (o *bagSet) cancel() {
	o.fail(errcode.New(errcode.OutcomeUnknown, "the bag's settings may have changed, or may yet change once all shards are up, and it is safe to set them again"))
}

func (o *bagSet) awaitHome() {
	o.findBagSpan(func(span admin.BagSpan) {
		open, shards := len(span.Shards)-len(span.Draining), int(o.gateway.cluster.View().Shards)
		if width := o.choice.Width; span.Width == width && (width == admin.Wide && open < min(2, shards) || width == admin.Ordered && open > 1) {
			o.after(0, o.awaitHome)
		} else {
			o.replyBagSpan(span)
		}
	}, func(*command.Outcome) { o.fail(wire.ErrDroppedMeanwhile) })
}
