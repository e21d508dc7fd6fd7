package finish

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// checkedSaves are those of a settle that go to its shard, and the refusals of the others.
type checkedSaves struct {
	saves    command.Saves
	refusals []wire.Refusal
}

// checkSaves refuses bad saves one by one. It returns nil if the request has none.
func checkSaves(r *wire.Request, mayBeTentative bool) (*checkedSaves, error) {
	switch {
	case len(r.Saves) == 0:
		return nil, nil
	case r.Op != wire.OpSettle || r.Name != "":
		return nil, errcode.New(errcode.Invalid, "only a settle without a request ID can have saves")
	case r.SaveBytes() > limits.SavesBytes:
		return nil, errcode.New(errcode.TooLarge, "the states in a request have at most %d bytes", limits.SavesBytes)
	}
	checked := &checkedSaves{saves: make(command.Saves, 0, len(r.Saves))}
	for i := range r.Saves {
		asked := &r.Saves[i]
		save := command.Save{Index: uint32(i), Claim: asked.Claim, Serial: asked.Serial, RanMillis: asked.RanMillis, State: asked.State}
		if err := checkSave(asked, r.Shard); err != nil {
			checked.refusals = append(checked.refusals, refusalOf(save.Index, err))
			continue
		}
		if asked.Value != nil {
			save.Put = asked.Value.Serial
		}
		if asked.IsTentative && mayBeTentative {
			save.Refusal = command.SaveShadowed
		}
		checked.saves = append(checked.saves, save)
	}
	return checked, nil
}

func checkSave(save *wire.Save, shard uint32) *errcode.Error {
	switch v := save.Value; {
	case save.Serial == 0:
		return errcode.New(errcode.Invalid, "a claim's saves count from 1")
	case len(save.State) > limits.InlineStateBytes:
		return errcode.New(errcode.TooLarge, "a state of %d bytes is over the limit of %d for one inside its save; put it first", len(save.State), limits.InlineStateBytes)
	case v != nil && len(save.State) > 0:
		return errcode.New(errcode.Invalid, "a save has either a state or a value")
	case v != nil && (v.Shard != shard || v.Serial == 0):
		return command.SaveLacksValue.Err()
	}
	return nil
}

func refusalOf(index uint32, cause *errcode.Error) wire.Refusal {
	return wire.Refusal{Index: index, Code: string(cause.Code), Message: cause.Message}
}

// appendTo adds the saves to a Settle's, as those of its request with this index.
func (c *checkedSaves) appendTo(all command.Saves, request int) command.Saves {
	for _, save := range c.saves {
		save.Request = uint32(request)
		all = append(all, save)
	}
	return all
}

// unsaved returns all the refusals, once the shard has given its own.
func (c *checkedSaves) unsaved(outcome *command.Outcome) []wire.Refusal {
	refusals, serials := c.refusals, outcome.Serials
	for _, unsaved := range outcome.Unsaved {
		refusal := refusalOf(unsaved.Index, unsaved.Reason.Err())
		if unsaved.Reason == command.SaveHasLowSerial {
			refusal.Serial, serials = serials[0], serials[1:]
			refusal.Message += fmt.Sprint(", which is ", refusal.Serial)
		}
		refusals = append(refusals, refusal)
	}
	slices.SortFunc(refusals, func(a, b wire.Refusal) int { return cmp.Compare(a.Index, b.Index) })
	return refusals
}
