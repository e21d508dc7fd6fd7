package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/quota"
	"github.com/shardline/shardline/internal/core/shard/saves"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A leader reads saved states, and refuses the small ones that there is no room for. A large one was admitted piece by piece, as it was put.

func (l *leader) getState(c *call, asked *command.GetState) {
	claim := l.machine.ClaimIn(asked.Space, asked.Claim)
	if claim == nil {
		c.Answer(command.ClaimLost())
		return
	}
	switch saved := l.machine.SaveOf(claim); {
	case l.machine.IsOvertaken(claim) && asked.Number != 0 && (saved == nil || saved.Number != asked.Number):
		c.Become(&command.GiveWay{Space: asked.Space, Claim: asked.Claim})
		l.propose(c)
	case saved.RefusalOf(claim.Lease().Tag) != nil:
		c.Answer(command.Refuse(saved.RefusalOf(claim.Lease().Tag)))
	case asked.Number == 0:
		c.Answer(command.Outcome{Status: command.Done, Notes: []wire.Note{{Saved: saved}}})
	case saved == nil || saved.Number != asked.Number:
		c.Answer(command.Refuse(errcode.New(errcode.NoValue, "the job has no such save; a later one may have replaced it")))
	case saved.IsPut():
		c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, new(saves.ValueOf(saved)))})
	default:
		l.values.WithRecord(&c.Call, saves.StateKey(saved), func(state []byte) { c.Answer(command.Outcome{Status: command.Done, Tuples: state}) })
	}
}

// admitSaves refuses those that would take their space past its quota. One that does not grow is always admitted.
// None asks for room, since the claims that end with these saves must not wait for a booking.
func (l *leader) admitSaves(c *call, a *quota.Allowance) {
	settle := c.Command.(*command.Settle)
	c.grant.Release()
	for i := range settle.Saves {
		save := &settle.Saves[i]
		claim := l.machine.Claim(save.Claim)
		if claim == nil {
			continue
		}
		growth := int64(len(save.State))
		if last := l.machine.SaveOf(claim); last != nil {
			growth -= int64(last.Size)
		}
		if growth > 0 && !a.SpendUnbooked(&c.grant, growth) {
			save.Refusal, c.Encoded = command.SaveOverQuota, nil
		}
	}
}

// withholdSaves is for a full disk.
func (c *call) withholdSaves(settle *command.Settle) {
	for i := range settle.Saves {
		if save := &settle.Saves[i]; save.Put == 0 {
			save.Refusal, save.State, c.Encoded = command.SaveDiskFull, nil, nil
		}
	}
}
