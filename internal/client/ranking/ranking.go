// Package ranking ranks ints and floats together. Scripts print -11 for -11.0, which puts the best result in another bag.
// Where a node cannot rank several bags at once, each is asked for by itself.
package ranking

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Call sends an OpTop.
type Call func(wire.Request) (wire.Reply, error)

// Noting returns a call that also passes on the first note of its replies.
func (call Call) Noting(note func(string)) Call {
	hasNoted := false
	return func(request wire.Request) (wire.Reply, error) {
		reply, err := call(request)
		if err == nil && reply.Message != "" && !hasNoted {
			hasNoted = true
			note(reply.Message)
		}
		return reply, err
	}
}

// Matches is [All], but refuses if one of the best does not match the request's pattern.
func Matches(request wire.Request, strictTypes bool, call Call) ([]byte, error) {
	best, err := All(request, strictTypes, call)
	if err != nil {
		return nil, err
	}
	wanted := tuple.MustParsePattern(request.Pattern)
	for _, t := range split(best) {
		if !wanted.Matches(t) {
			return nil, errcode.New(errcode.Invalid, "%.200s is among the best, but differs from %s by int against float; a ? in that field ranks both",
				notation.Text(t), notation.Text(request.Pattern))
		}
	}
	return best, nil
}

// All answers an OpTop with the best of its matches, and of the tuples that have the other
// kind of number in the ranked field or an int in place of any ?float. With strictTypes it ranks
// only matches, and so needs no shard but theirs.
func All(request wire.Request, strictTypes bool, call Call) ([]byte, error) {
	wanted, err := tuple.ParsePattern(request.Pattern)
	if err != nil {
		return nil, err
	}
	if field := int(request.Field); field >= len(wanted.Fields) || !mayBeEitherKind(wanted.Fields[field], strictTypes) {
		reply, err := call(request)
		return reply.Tuples, err
	}
	loose, floats := slices.Clone(wanted.Fields), 0
	for i, field := range loose {
		if i != int(request.Field) && field.Wild && field.Kind == tuple.Float && !strictTypes {
			loose[i], floats = tuple.Field{Kind: tuple.Any, Wild: true}, floats+1
		}
	}
	s := search{request: request, wanted: wanted.Fields, call: call, directed: floats <= mostDirectedFloats}
	if best, isJoined, err := s.atOnce(loose); isJoined || err != nil && !isTooLarge(err) {
		return best, err
	}
	found, err := s.bothKinds(loose, int(request.Field))
	if err != nil {
		return nil, err
	}
	return s.best(found)
}

func mayBeEitherKind(f tuple.Field, strictTypes bool) bool {
	return f.Wild && (f.Kind.IsNumber() && !strictTypes || f.Kind == tuple.Any)
}

// mostDirectedFloats other ?float fields make 16 bags. More would cover most shards anyway.
const mostDirectedFloats = 3

// search asks each bag by itself if it is directed. Otherwise it leaves the other ?float fields open,
// which needs every shard, and splits one by kind only once that lets a foreign tuple in.
type search struct {
	request  wire.Request
	wanted   []tuple.Field
	call     Call
	directed bool
}

// candidate is a tuple that may be among the best.
type candidate struct {
	tuple []byte
	// rest is the refusal of its search's worse tuples, if it is the last that fits.
	rest error
}

// atOnce has the node rank all the bags in one call, which alone sees a sum once while it becomes a float.
func (s search) atOnce(loose []tuple.Field) (best []byte, isJoined bool, _ error) {
	pattern := slices.Clone(loose)
	join := func(i int) {
		if pattern[i] = s.wanted[i]; pattern[i].Kind == tuple.Any {
			pattern[i].Kind = tuple.Float
		}
		s.request.Numbers |= 1 << i
	}
	for i := range pattern {
		if i == int(s.request.Field) || s.directed && s.isLeftOpen(pattern, i) {
			join(i)
		}
	}
	for asked := uint64(0); asked != s.request.Numbers; {
		if asked = s.request.Numbers; bits.OnesCount64(asked) > wire.MostNumbers {
			return nil, false, nil
		}
		s.request.Pattern = tuple.AppendFields(nil, pattern)
		reply, err := s.call(s.request)
		if err != nil || !reply.JoinsNumbers {
			return nil, false, err
		}
		if best = reply.Tuples; s.directed {
			break
		}
		for _, t := range split(best) {
			for i, value := range tuple.Fields(t, nil) {
				if s.isLeftOpen(pattern, i) && !fitsAsNumber(s.wanted[i], value) && asked == s.request.Numbers {
					join(i)
				}
			}
		}
	}
	return best, true, nil
}

// bothKinds searches with each kind of number in a field, the wanted one first.
func (s search) bothKinds(pattern []tuple.Field, field int) (all []candidate, err error) {
	kinds := []tuple.Kind{tuple.Float, tuple.Int}
	if s.wanted[field].Kind == tuple.Int {
		slices.Reverse(kinds)
	}
	for _, kind := range kinds {
		narrow := slices.Clone(pattern)
		narrow[field] = s.wanted[field]
		narrow[field].Kind = kind
		found, err := s.find(narrow)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

// find returns the best matches that are not foreign, and perhaps further ones.
func (s search) find(pattern []tuple.Field) (found []candidate, _ error) {
	for i := range pattern {
		if s.directed && s.isLeftOpen(pattern, i) {
			return s.bothKinds(pattern, i)
		}
	}
	s.request.Pattern = tuple.AppendFields(nil, pattern)
	fitting, err := s.mostThatFit()
	if len(fitting) == 0 {
		return nil, err
	}
	for _, t := range split(fitting) {
		found = append(found, candidate{tuple: t})
		for i, value := range tuple.Fields(t, nil) {
			if s.isLeftOpen(pattern, i) && !fitsAsNumber(s.wanted[i], value) {
				return s.bothKinds(pattern, i)
			}
		}
	}
	found[len(found)-1].rest = err
	return found, nil
}

func (s search) isLeftOpen(pattern []tuple.Field, field int) bool {
	return pattern[field].Kind == tuple.Any && s.wanted[field].Kind == tuple.Float
}

// mostThatFit returns the request's tuples. If they are too large, it returns as many of the best as fit with the refusal, since another search may outrank the rest.
func (s search) mostThatFit() (batch []byte, _ error) {
	reply, refusal := s.call(s.request)
	if refusal == nil {
		return reply.Tuples, nil
	}
	for fitting, excessive := uint32(0), s.request.Max; isTooLarge(refusal) && fitting+1 < excessive; {
		s.request.Max = (fitting + excessive) / 2
		switch reply, err := s.call(s.request); {
		case err == nil:
			fitting, batch = s.request.Max, reply.Tuples
		case isTooLarge(err):
			excessive = s.request.Max
		default:
			return nil, err
		}
	}
	return batch, refusal
}

func isTooLarge(err error) bool { return err != nil && errcode.From(err).Code == errcode.TooLarge }

// fitsAsNumber reports whether a value is a number of either kind within a wildcard's bounds.
func fitsAsNumber(wild, value tuple.Field) bool {
	if !value.Kind.IsNumber() || !wild.IsRange() {
		return value.Kind.IsNumber()
	}
	wild.Kind = value.Kind
	bounds, err := tuple.ParsePattern(tuple.AppendFields(nil, []tuple.Field{{Kind: tuple.Bool}, wild}))
	return err == nil && bounds.Matches(tuple.AppendFields(nil, []tuple.Field{{Kind: tuple.Bool}, value}))
}

// best keeps the order of equals. It fails if tuples that were too large may belong in the answer.
func (s search) best(found []candidate) (best []byte, _ error) {
	type scored struct {
		candidate
		score *big.Float // which holds either kind exactly
	}
	var all []scored
	for _, c := range found {
		score := scoreOf(tuple.Fields(c.tuple, nil)[s.request.Field])
		if !s.request.Lowest {
			score.Neg(score)
		}
		all = append(all, scored{c, score})
	}
	slices.SortStableFunc(all, func(a, b scored) int { return a.score.Cmp(b.score) })
	most := int(max(s.request.Max, 1))
	for i, each := range all[:min(len(all), most)] {
		if each.rest != nil && i+1 < most {
			return nil, each.rest
		}
		best = append(best, each.tuple...)
	}
	return best, nil
}

// scoreOf needs no care for NaN, which nodes skip.
func scoreOf(f tuple.Field) *big.Float {
	if f.Kind == tuple.Int {
		return new(big.Float).SetInt64(int64(f.Bits))
	}
	return big.NewFloat(f.Float())
}

func split(batch []byte) (tuples [][]byte) {
	for len(batch) > 0 {
		var first []byte
		first, batch = tuple.Cut(batch)
		tuples = append(tuples, first)
	}
	return tuples
}
