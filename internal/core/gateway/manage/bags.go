package manage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// bagShow answers with a bag's settings and span.
type bagShow struct{ kernel.ReadOnly }

func (o *bagShow) Validate(*kernel.Preparer) error {
	_, err := o.Placement.BagOf(o.Pattern)
	return err
}

func (o *bagShow) Start() {
	found := func(span admin.BagSpan) { replyBagSpan(&o.Request, span) }
	o.AfterSync(func() { findBagSpan(&o.Request, found, func(refusal *command.Outcome) { o.Conclude(0, refusal) }) })
}

// findBagSpan asks the bag's home for its parts and its cap.
func findBagSpan(r *kernel.Request, found func(admin.BagSpan), refused func(*command.Outcome)) {
	view, home := r.Gateway.Cluster.View(), r.Span.Home()
	span, pending := admin.BagSpan{Width: view.Width(r.Space, r.Signature), Shards: []uint32{home}, RequiredTag: view.RequiredTag(r.Space, r.Signature)}, 2
	span.Rate = view.Rate(r.Space, r.Signature)
	ask := func(c command.Command, hear func(*command.Answer)) {
		r.Call(home, c, func(a *command.Answer) {
			if a.Outcome.Status != command.Done {
				refused(&a.Outcome)
				return
			}
			hear(a)
			if pending--; pending == 0 {
				found(span)
			}
		})
	}
	ask(&command.Spans{Space: r.Space}, func(a *command.Answer) {
		for _, bag := range a.Wide.Bags {
			if string(bag.Signature) != string(r.Signature) {
				continue
			}
			for _, part := range bag.Parts {
				if span.Shards = append(span.Shards, part.Shard); part.Order == command.Drain {
					span.Draining = append(span.Draining, part.Shard)
				}
			}
		}
	})
	ask(&command.Describe{Bag: bagOf(r)}, func(a *command.Answer) {
		// The home follows the catalog, unless a recovery has taken that back in time.
		if span.Cap = view.Cap(r.Space, r.Signature); a.Shown.Description.Cap.Serial > span.Serial {
			span.Cap = admin.Cap(a.Shown.Description.Cap)
		}
		span.Serial = 0
		if intent := view.Intent(r.Space, r.Signature); intent.IsOpen() {
			intent.Cap.Serial = 0
			span.Pending = &intent.Cap
		}
	})
}

func bagOf(r *kernel.Request) command.Bag { return command.Bag{Space: r.Space, Signature: r.Signature} }

func replyBagSpan(r *kernel.Request, span admin.BagSpan) {
	body, _ := json.Marshal(span) // plain data
	r.Reply(&wire.Reply{Body: body, Changed: r.Gateway.Cluster.View().IsListed(r.Space, r.Signature)})
}

// bagSet has the catalog record a bag's settings, which its home then follows. It answers as bagShow does, once the home has begun to.
type bagSet struct {
	catalogCommand
	choice admin.BagChoice
	// cap has no Serial if the bag's is to stay as it is. See caps.go.
	cap admin.Cap
	// lastSerial is the highest serial of a cap on the bag's shards.
	lastSerial uint64
}

var _ kernel.Setting = (*bagSet)(nil)

func (o *bagSet) Validate(*kernel.Preparer) error {
	if err := json.Unmarshal(o.Body, &o.choice); err != nil {
		return errcode.New(errcode.Invalid, "the bag's settings are malformed: %v", err)
	}
	o.choice.Space, o.choice.Pattern, o.choice.After = o.Space, o.Pattern, 0
	signature, err := o.Placement.BagOf(o.Pattern)
	if err == nil {
		o.cap, err = o.choice.Cap(signature)
	}
	if err == nil && o.choice.RequiredTag != nil {
		err = wire.CheckTag(*o.choice.RequiredTag)
	}
	return cmp.Or(err, admin.CheckRate(o.choice.Rate))
}

func (o *bagSet) Start() {
	isForJobs := o.choice.RequiredTag != nil || o.choice.Rate != 0
	if o.cap.Serial == 0 && !isForJobs {
		o.record(func() { o.awaitHome(func(span admin.BagSpan) { replyBagSpan(&o.Request, span) }) })
		return
	}
	o.afterCallersVersion(func() {
		switch {
		case o.Gateway.ClusterVersion() < wire.Version6 && (o.cap.Keep > 0 || isForJobs):
			o.Fail(wire.ErrNeedsUpgrade)
		case o.cap.Serial == 0:
			o.record(o.enforceAndReply)
		default:
			o.checkCap(func() { o.record(o.awaitCap) })
		}
	})
}

func (o *bagSet) record(next func()) {
	// Copies of the request may find different serials, so those are no part of its identity.
	o.Body, _ = json.Marshal(o.choice) // plain data
	body := fmt.Appendf(bytes.TrimSuffix(o.identifiedBody(), []byte("}")), `,"after":%d}`, o.lastSerial)
	o.ask(admin.SetBag, body, func(_ []byte, err error) {
		if err != nil {
			o.Fail(err)
		} else {
			next()
		}
	})
}

func (*bagSet) IsSetting() {}

func (o *bagSet) OnCancel() {
	o.Fail(errcode.New(errcode.OutcomeUnknown, "the bag's settings may have changed, or may yet change once all shards are up, and it is safe to set them again"))
}

func (o *bagSet) awaitHome(found func(admin.BagSpan)) {
	findBagSpan(&o.Request, func(span admin.BagSpan) {
		open, shards := len(span.Shards)-len(span.Draining), int(o.Gateway.Cluster.View().Shards)
		if width := o.choice.Width; span.Width == width && (width == admin.Wide && open < min(2, shards) || width == admin.Ordered && open > 1) {
			o.Later(0, func() { o.awaitHome(found) })
		} else {
			found(span)
		}
	}, func(*command.Outcome) { o.Fail(wire.ErrDroppedMeanwhile) })
}
