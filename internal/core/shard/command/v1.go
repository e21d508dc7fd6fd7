package command

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file translates commands to and from version 1, which released nodes speak and log.

// The kinds that only version 1 has. Each is a Settle of one claim.
const (
	v1Finish  Kind = 4
	v1Release Kind = 5
	v1Fail    Kind = 6
)

var (
	v1Endings = map[Kind]wire.Ending{v1Finish: wire.EndFinish, v1Release: wire.EndRelease, v1Fail: wire.EndFail}
	v1Kinds   = map[wire.Ending]Kind{wire.EndFinish: v1Finish, wire.EndRelease: v1Release, wire.EndFail: v1Fail}
)

// v1 is any command of version 1, with the leader's decision.
type v1 struct {
	Kind   Kind      `msg:"k"`
	Area   wire.Area `msg:"a,omitempty"`
	IfNone IfNone    `msg:"w,omitempty"`
	Ending Status    `msg:"e,omitempty"`
	Space  uint64    `msg:"s,omitempty"`

	// The request's library ID, and its name with a digest of its arguments.
	Client  uint64 `msg:"c,omitempty"`
	Slot    uint32 `msg:"l,omitempty"`
	Attempt uint32 `msg:"t,omitempty"`
	Seq     uint64 `msg:"q,omitempty"`
	Stamp   uint64 `msg:"z,omitempty"`
	Name    string `msg:"n,omitempty"`
	Digest  uint64 `msg:"d,omitempty"`

	Pattern    []byte      `msg:"p,omitempty,zerocopy"`
	Parcels    []Parcel    `msg:"o,omitempty"`
	Messages   []Message   `msg:"x,omitempty"`
	Lease      *wire.Lease `msg:"L,omitempty"`
	Max        uint32      `msg:"m,omitempty"`
	Shard      uint32      `msg:"h,omitempty"`
	Requeue    bool        `msg:"r,omitempty"`
	InProgress bool        `msg:"i,omitempty"`
	Alone      bool        `msg:"A,omitempty"`
	Claim      uint64      `msg:"C,omitempty"`
	Error      string      `msg:"E,omitempty"`
	Position   uint64      `msg:"P,omitempty"`
	Token      uint64      `msg:"T,omitempty"`
	Claims     []uint64    `msg:"S,omitempty"`
	Orphans    []uint64    `msg:"O,omitempty"`
	Cursor     []byte      `msg:"u,omitempty,zerocopy"`
	Split      bool        `msg:"split,omitempty"`
	Moved      bool        `msg:"moved,omitempty"`

	// Set by the leader before it logs the command.
	Pick        *v1Pick        `msg:"K,omitempty"`
	DiskFull    bool           `msg:"F,omitempty"`
	SearchHints []v1SearchHint `msg:"G,omitempty"`
}

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:replace Kind with:uint8
//msgp:replace IfNone with:uint8
//msgp:replace Status with:uint8
//msgp:tuple v1Pick v1SearchHint

type v1Pick struct {
	Signature []byte `msg:",zerocopy"`
	Spans     []Span
	From      uint64
	Bytes     uint32
	Secret    uint64
}

type v1SearchHint struct {
	Space       uint64
	Pattern     []byte `msg:",zerocopy"`
	First, Next uint64
}

func (v *v1) decision() Decision {
	d := Decision{DiskFull: v.DiskFull}
	if p := v.Pick; p != nil {
		d.Pick = &Pick{Signature: p.Signature, Spans: p.Spans, From: p.From, Bytes: p.Bytes, Secret: p.Secret}
	}
	for _, h := range v.SearchHints {
		d.SearchHints = append(d.SearchHints, SearchHint{Space: h.Space, Pattern: h.Pattern, First: h.First, Next: h.Next})
	}
	return d
}

func (v *v1) setDecision(d *Decision) {
	v.DiskFull = d.DiskFull
	if p := d.Pick; p != nil {
		v.Pick = &v1Pick{p.Signature, p.Spans, p.From, p.Bytes, p.Secret}
	}
	for _, h := range d.SearchHints {
		v.SearchHints = append(v.SearchHints, v1SearchHint{h.Space, h.Pattern, h.First, h.Next})
	}
}

func (v *v1) translate() (Logged, error) {
	logged := Logged{v.command(), v.decision()}
	if logged.Command == nil {
		return logged, fmt.Errorf("unknown command %d", v.Kind)
	}
	return logged, nil
}

func (v *v1) command() Command {
	request := Request{v.Space, v.Client, v.Slot, v.Attempt, v.Seq, v.Stamp, v.Name, v.Digest}
	query := Query{v.Space, v.Area, v.Pattern}
	switch v.Kind {
	case KindOut:
		return &Out{request, v.Area, v.Parcels[0]}
	case KindTake:
		return &Take{request, v.Area, v.Pattern, v.Max, v.IfNone, v.Lease, v.Requeue, v.Token, nil}
	case KindUpdate:
		return &Update{request, v.Parcels[0].Updates[0]}
	case v1Finish, v1Release, v1Fail:
		c := SettleOne(request, v1Endings[v.Kind], v.Claim, v.Error)
		c.Messages = v.Messages
		for i := range v.Parcels {
			c.Local = append(c.Local, Message{v.Parcels[i].Shard, v.Space, wire.Append(nil, &v.Parcels[i])})
		}
		if len(v.Pattern) > 0 {
			c.Requests[0].Max, c.Pattern, c.Lease, c.WantStock = 1, v.Pattern, *v.Lease, v.IfNone == Once
		}
		return c
	case KindRenew:
		return &Renew{request, v.Claim, v.Alone}
	case KindClose:
		return &Close{request, v.Ending}
	case KindAdvance:
		return &Advance{request, v.Shard, v.Ending}
	case KindDeliver:
		return &Deliver{v.Shard, v.Position, v.Messages}
	case KindDelivered:
		return &Delivered{v.Shard, v.Position}
	case KindExpire:
		return &Expire{v.Claims, v.Orphans}
	case KindKeep:
		return &Keep{request}
	case KindForget:
		return &Forget{v.Stamp}
	case KindDrop:
		return &Drop{v.Space}
	case KindMark:
		if v.Token == 0 { // only its leader gives it one
			return &Watch{query, v.InProgress, true}
		}
		return &Mark{query, v.Token}
	case KindAcknowledge:
		return &Acknowledge{request}
	case KindIndex:
		return &Index{v.Space, v.Area, v.Pattern, v.Position}
	case KindVersion:
		return &Version{uint32(v.Position)}
	case KindRead:
		return &Read{query, v.IfNone, false}
	case KindWatch:
		return &Watch{query, v.InProgress, false}
	case KindRecheck:
		return &Recheck{v.Space, v.Token}
	case KindReserve:
		return &Reserve{query}
	case KindDecline:
		return &Decline{v.Token}
	case KindCount:
		return &Count{query, v.Cursor}
	case KindScan:
		return &Scan{query, v.Cursor, v.Max, v.Split}
	case KindHold:
		return &Hold{v.Claims, v.Orphans, v.Moved}
	case KindHome:
		return &Home{request}
	case KindInspect:
		return &Inspect{}
	default:
		return nil
	}
}

// appendV1 encodes a command that needs no later version.
func appendV1(dst []byte, command Command, d *Decision) []byte {
	v := v1{Kind: command.Kind()}
	v.setDecision(d)
	if r := RequestOf(command); r != nil {
		v.setRequest(r)
	}
	if c, ok := command.(interface{ query() *Query }); ok {
		v.Space, v.Area, v.Pattern = c.query().Space, c.query().Area, c.query().Pattern
	}
	switch c := command.(type) {
	case *Out:
		v.Area, v.Parcels = c.Area, []Parcel{c.Parcel}
	case *Take:
		v.Area, v.Pattern, v.Max, v.IfNone, v.Lease, v.Requeue, v.Token = c.Area, c.Pattern, c.Max, c.IfNone, c.Lease, c.Requeue, c.Token
	case *Update:
		v.Parcels = []Parcel{{Updates: []wire.Update{c.Update}}}
	case *Settle:
		v.setSettle(c)
	case *Renew:
		v.Claim, v.Alone = c.Claim, c.Alone
	case *Close:
		v.Ending = c.Ending
	case *Advance:
		v.Shard, v.Ending = c.Shard, c.Ending
	case *Deliver:
		v.Shard, v.Position, v.Messages = c.From, c.First, c.Messages
	case *Delivered:
		v.Shard, v.Position = c.To, c.Through
	case *Expire:
		v.Claims, v.Orphans = c.Charged, c.Orphans
	case *Forget:
		v.Stamp = c.Before
	case *Drop:
		v.Space = c.Space
	case *Mark:
		v.Token = c.Token
	case *Index:
		v.Space, v.Area, v.Pattern, v.Position = c.Space, c.Area, c.Signature, c.Fields
	case *Version:
		v.Position = uint64(c.Number)
	case *Read:
		v.IfNone = c.IfNone
	case *Watch:
		v.InProgress = c.InProgress
		if c.Marked {
			v.Kind = KindMark
		}
	case *Recheck:
		v.Space, v.Token = c.Space, c.Token
	case *Decline:
		v.Token = c.Token
	case *Count:
		v.Cursor = c.Cursor
	case *Scan:
		v.Cursor, v.Max, v.Split = c.Cursor, c.Max, c.Split
	case *Hold:
		v.Claims, v.Orphans, v.Moved = c.Claims, c.Orphans, c.Moved
	}
	return wire.Append(dst, &v)
}

func (v *v1) setRequest(r *Request) {
	v.Space, v.Client, v.Slot, v.Attempt, v.Seq, v.Stamp, v.Name, v.Digest = r.Space, r.Client, r.Slot, r.Attempt, r.Seq, r.Stamp, r.Name, r.Digest
}

func (v *v1) setSettle(c *Settle) {
	v.setRequest(&c.Requests[0].Request)
	v.Kind, v.Claim, v.Error, v.Messages = v1Kinds[c.Groups[0].Ending], c.Claims[0], c.Groups[0].Error, c.Messages
	for i := range c.Local {
		parcel, err := new(Opener).Open(&c.Local[i])
		if err != nil {
			panic(err) // a node sealed it
		}
		v.Parcels = append(v.Parcels, *parcel)
	}
	if c.Requests[0].Max > 0 {
		v.Pattern, v.Lease = c.Pattern, &c.Lease
	}
	if c.WantStock {
		v.IfNone = Once
	}
}

// fitsV1 reports whether c is a Finish, Release or Fail of version 1.
func (c *Settle) fitsV1() bool {
	if len(c.Requests) != 1 || !c.Requests[0].Whole || len(c.Groups) != 1 || len(c.Claims) != 1 {
		return false
	}
	ending, next := c.Groups[0].Ending, c.Requests[0].Max
	return c.Groups[0].DelayMillis == 0 && (ending == wire.EndFinish && next <= 1 || (ending == wire.EndRelease || ending == wire.EndFail) && next == 0)
}
