package command

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file reads the commands that release 0.1 has logged.

// The kinds that only version 1 has. Each is a Settle of one claim.
const (
	v1Finish  Kind = 4
	v1Release Kind = 5
	v1Fail    Kind = 6
)

var v1Endings = map[Kind]wire.Ending{v1Finish: wire.EndFinish, v1Release: wire.EndRelease, v1Fail: wire.EndFail}

// v1 is any logged command of version 1, with the leader's decision.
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

	Pattern  []byte      `msg:"p,omitempty,zerocopy"`
	Parcels  []Parcel    `msg:"o,omitempty"`
	Messages []Message   `msg:"x,omitempty"`
	Lease    *wire.Lease `msg:"L,omitempty"`
	Max      uint32      `msg:"m,omitempty"`
	Shard    uint32      `msg:"h,omitempty"`
	Requeue  bool        `msg:"r,omitempty"`
	Alone    bool        `msg:"A,omitempty"`
	Claim    uint64      `msg:"C,omitempty"`
	Error    string      `msg:"E,omitempty"`
	Position uint64      `msg:"P,omitempty"`
	Token    uint64      `msg:"T,omitempty"`
	Claims   []uint64    `msg:"S,omitempty"`
	Orphans  []uint64    `msg:"O,omitempty"`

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

func (v *v1) translate() (Logged, error) {
	logged := Logged{v.command(), v.decision()}
	if logged.Command == nil {
		return logged, fmt.Errorf("unknown command %d", v.Kind)
	}
	return logged, nil
}

func (v *v1) command() Command {
	request := Request{v.Space, v.Client, v.Slot, v.Attempt, v.Seq, v.Stamp, v.Name, v.Digest}
	switch v.Kind {
	case KindOut:
		return &Out{request, v.Area, v.Parcels[0]}
	case KindTake:
		return &Take{request, v.Area, v.Pattern, v.Max, v.IfNone, v.Lease, v.Requeue, v.Token, nil, false}
	case KindUpdate:
		return &Update{request, v.Parcels[0].Updates[0]}
	case v1Finish, v1Release, v1Fail:
		c := SettleOne(request, v1Endings[v.Kind], v.Claim, v.Error)
		c.Messages = v.Messages
		for i := range v.Parcels {
			c.Local = append(c.Local, Message{Shard: v.Parcels[i].Shard, Space: v.Space, Parcel: wire.Append(nil, &v.Parcels[i])})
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
		return &Mark{Query{v.Space, v.Area, v.Pattern}, v.Token}
	case KindAcknowledge:
		return &Acknowledge{request}
	case KindIndex:
		return &Index{v.Space, v.Area, v.Pattern, v.Position}
	case KindVersion:
		return &Version{uint32(v.Position)}
	default:
		return nil
	}
}
