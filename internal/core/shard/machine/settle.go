package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// PassedOver stands for the error of a failed try that cost its job nothing, since workers send none.
const PassedOver = "a worker fails job after job and hands them back; its log has the errors"

// A Settle's groups share their parcels, so the effects are stored only when every group has been
// decided. A group is left out if one of its claims has ended, or if its request is not run: that may
// have an outcome already, or be refused or deferred. Nearly always no group is left out, and the
// parcels go on unopened.

// settling is the Settle that is being applied. Its memory is reused.
type settling struct {
	*command.Settle
	decision *command.Decision
	// group and claim are the first of the next request's.
	group, claim uint32
	// save is the first that has not been run or passed over.
	save int
	// leftOut has a place for each group, and accepted counts the others.
	leftOut  []bool
	accepted int
	// finished are the claims whose jobs have been finished, and receipts name their messages.
	finished []*Claim
	receipts []command.Receipt
	// diverted are the indexes of the Local messages that go to their bags' homes. Their receipts follow those of the Messages.
	diverted []int
	isPosted bool
	// outcomes and runs have a place for each request.
	outcomes []command.Outcome
	runs     []requestRun
}

// requestRun says whether a request was run by this Settle, and has its slot's record if it has one.
type requestRun struct {
	ran    bool
	record *requests.Record
}

// settle returns an outcome for each request. The slice is valid until the next call.
func (m *Machine) settle(c *command.Settle, d *command.Decision) []command.Outcome {
	s := &m.settling
	clear(s.finished)
	clear(s.outcomes)
	clear(s.runs)
	*s = settling{Settle: c, decision: d, leftOut: s.leftOut[:0], finished: s.finished[:0], outcomes: s.outcomes[:0], runs: s.runs[:0]}
	for i := range c.Requests {
		r := &c.Requests[i]
		outcome, record := m.Requests.Lookup(&r.Request)
		run := requestRun{ran: outcome.Status == command.Undecided && i < len(c.Requests)-int(d.Deferred)}
		if run.ran {
			// It is recorded at once, since a copy of it may follow in this Settle.
			outcome = m.endGroups(s, r)
			run.record = m.Requests.Keep(&r.Request, record, &outcome)
		}
		s.passGroups(r)
		s.outcomes, s.runs = append(s.outcomes, outcome), append(s.runs, run)
	}
	m.storeEffects(s)
	if d.Pick != nil && !m.hasMostClaims(c.Space()) && !m.Caps.PicksCapped(c.Space(), d.Pick) {
		m.claimNext(s)
	}
	return s.outcomes
}

// passGroups moves on to the next request, and leaves out the groups of r that were not reached.
func (s *settling) passGroups(r *command.Settlement) {
	for _, group := range s.Groups[s.group : s.group+r.Groups] {
		s.claim += group.Claims
	}
	s.group += r.Groups
	for len(s.leftOut) < int(s.group) {
		s.leftOut = append(s.leftOut, true)
	}
}

func (s *settling) hasEffects(r *command.Settlement) bool {
	for share := range s.EachShare {
		if s.group <= share.Group && share.Group < s.group+r.Groups {
			return true
		}
	}
	return len(s.Groups) == 1 && s.HasEffects()
}

func (m *Machine) endGroups(s *settling, r *command.Settlement) command.Outcome {
	if s.decision.DiskFull && s.hasEffects(r) {
		return m.DiskFull()
	}
	outcome, secrets := command.Outcome{Status: command.Done}, s.Claims[s.claim:]
	m.storeSaves(s, &outcome)
	for i := range r.Groups {
		group := &s.Groups[s.group+i]
		accepted, parked := m.endGroup(s, group, secrets[:group.Claims])
		secrets, s.leftOut = secrets[group.Claims:], append(s.leftOut, !accepted)
		switch {
		case !accepted && r.Whole:
			return command.ClaimLost()
		case !accepted:
			outcome.LostGroups = append(outcome.LostGroups, i)
		case parked && r.Whole:
			outcome.Changed = true
		case parked:
			outcome.ParkedGroups = append(outcome.ParkedGroups, i)
		case group.Ending == wire.EndFinish:
			outcome.Receipts = m.postMessages(s)
		}
	}
	return outcome
}

// endGroup ends all of a group's claims, or none.
func (m *Machine) endGroup(s *settling, group *command.Group, secrets []uint64) (accepted, parked bool) {
	if len(secrets) == 0 || slices.ContainsFunc(secrets, func(secret uint64) bool { return m.ClaimIn(s.Space(), secret) == nil }) {
		return false, false
	}
	s.accepted++
	for _, secret := range secrets {
		switch claim := m.claims.get(secret); {
		case claim == nil: // the group names it twice
		case group.Ending == wire.EndFinish:
			m.winJob(claim)
			m.endPutsOf(secret, true)
			m.removeClaim(claim)
			s.finished = append(s.finished, claim)
		case group.Ending == wire.EndFail:
			parked = m.fail(claim, group.Error, group.DelayMillis) || parked
		case group.Ending == wire.EndPark:
			parked = m.failTry(claim, group.Error, 0, 1)
		case group.Ending == wire.EndInterrupt:
			parked = m.interrupt(claim, group.Error, group.DelayMillis) || parked
		case group.Ending == wire.EndPassOver:
			if m.OnFail != nil {
				m.OnFail(claim.Bag().Plain(), PassedOver)
			}
			note := claim.Note()
			note.Streak, note.PassedOver = group.PassOver()
			m.handBack(claim, claim.Bag(), note, group.DelayMillis, 0)
		case group.Ending == wire.EndLater && m.Version() >= wire.Version6: // To release 0.5 it is a plain release.
			m.handBackForLater(claim, group.DelayMillis)
		case group.Ending == wire.EndTakeBack:
			m.takenBack.add(secret)
			m.takeBackOtherClaim(claim)
			fallthrough
		case group.Ending == wire.EndReturn:
			m.returnJob(claim, group.DelayMillis)
		default:
			m.handBack(claim, claim.Bag(), claim.Note(), group.DelayMillis, 0)
		}
	}
	return true, parked
}

// postMessages gives the messages their numbers, once. storeEffects completes them.
func (m *Machine) postMessages(s *settling) []command.Receipt {
	if s.isPosted {
		return s.receipts
	}
	s.isPosted, s.receipts = true, slices.Grow(s.receipts, len(s.Messages))
	for _, message := range s.Messages {
		s.receipts = append(s.receipts, m.Outboxes.Post(message))
	}
	for i, message := range s.Local {
		if m.Diverts(&message) {
			_, message.Parcel = message.Beside()
			s.receipts, s.diverted = append(s.receipts, m.Outboxes.Post(message)), append(s.diverted, i)
		}
	}
	if m.Updates.SetOrigin(base.MessageID{}); m.Updates.UpdatesWideBag(s.Settle) {
		s.receipts = append(s.receipts, m.Updates.PostToSelf(s.Space()))
	}
	return s.receipts
}

// BagsPosted returns the bags of the first runs in each of a Settle's messages for a shard.
func (m *Machine) BagsPosted(c *command.Settle, shard uint32, runs int) (bags []store.BagKey) {
	for _, message := range slices.Concat(c.Messages, c.Local) {
		if message.Shard != shard {
			continue
		}
		parcel := m.OpenMessage(&message)
		for _, run := range parcel.Runs[:min(runs, len(parcel.Runs))] {
			if bag := m.BagOf(message.Space, wire.Waiting, run.Tuples); !slices.Contains(bags, bag) {
				bags = append(bags, bag)
			}
		}
	}
	return bags
}

// Diverts reports whether a Settle's Local message is for a wide bag that has no open part here.
func (m *Machine) Diverts(local *command.Message) bool {
	signature, _ := local.Beside()
	return signature != nil && !m.Spans.IsOpen(local.Space, signature)
}

func (m *Machine) storeEffects(s *settling) {
	if len(s.finished) == 0 {
		return
	}
	m.tallyFinished(s.finished)
	local := s.Local
	if s.accepted < len(s.Groups) {
		local = m.cutEffects(s)
	}
	for i := range local {
		if !slices.Contains(s.diverted, i) {
			m.storeMessage(s.Space(), &local[i])
		}
	}
	m.awaitConversions(s)
	if len(s.receipts) > 0 {
		jobs, bags := listJobs(s.finished)
		for _, receipt := range s.receipts {
			posted := m.Outboxes.Posted(receipt)
			posted.Jobs, posted.Bags = jobs, bags
		}
	}
}

// cutEffects takes the effects of the groups that were left out from the posted messages, and
// returns the local ones without them.
func (m *Machine) cutEffects(s *settling) []command.Message {
	localShares, postedShares := make([][]command.Share, len(s.Local)), make([][]command.Share, len(s.Messages))
	for share := range s.EachShare {
		if share.Local {
			localShares[share.Parcel] = append(localShares[share.Parcel], share)
		} else {
			postedShares[share.Parcel] = append(postedShares[share.Parcel], share)
		}
	}
	for _, i := range s.diverted {
		postedShares = append(postedShares, localShares[i])
	}
	for i, shares := range postedShares {
		m.cut(&m.Outboxes.Posted(s.receipts[i]).Message, shares, s.leftOut)
	}
	local := slices.Clone(s.Local)
	for i := range local {
		m.cut(&local[i], localShares[i], s.leftOut)
	}
	return local
}

// cut does not compress a message again, so that its bytes do not depend on a replica's build.
func (m *Machine) cut(message *command.Message, shares []command.Share, leftOut []bool) {
	if slices.ContainsFunc(shares, func(share command.Share) bool { return leftOut[share.Group] }) {
		message.Parcel = m.Encode(new(m.OpenMessage(message).Without(shares, leftOut)))
	}
}

// listedJobBytes bounds the jobs that each message of a batch carries.
const listedJobBytes = 64 << 10

// listJobs returns the claims' tuples end to end, or their bags if the tuples are too large for that.
func listJobs(claims []*Claim) (jobs []byte, bags []string) {
	if len(claims) == 1 {
		return claims[0].Tuple, nil
	}
	size := 0
	for _, claim := range claims {
		size += len(claim.Tuple)
	}
	if size > listedJobBytes {
		for _, claim := range claims {
			bags = append(bags, string(claim.Bag()))
		}
		slices.Sort(bags)
		return nil, slices.Compact(bags)
	}
	jobs = make([]byte, 0, size)
	for _, claim := range claims {
		jobs = append(jobs, claim.Tuple...)
	}
	return jobs, nil
}

// finishedClaims are those whose jobs the present command has finished.
type finishedClaims []*Claim

func (claims finishedClaims) Jobs() (jobs []byte, bags []string) { return listJobs(claims) }

func (claims finishedClaims) Members() (count int) {
	for _, claim := range claims {
		if claim.note != nil && claim.note.Group != 0 {
			count++
		}
	}
	return count
}

// ReportsTo reports whether a Settle may finish a member whose last job is on a shard.
func (m *Machine) ReportsTo(shard uint32, c *command.Settle) bool {
	finishes := func(group command.Group) bool { return group.Ending == wire.EndFinish }
	return slices.ContainsFunc(c.Groups, finishes) && slices.ContainsFunc(c.Claims, func(secret uint64) bool {
		claim := m.Claim(secret)
		return claim != nil && claim.note != nil && claim.note.Group != 0 && claim.note.GroupShard == shard
	})
}

// awaitConversions makes the requests of a Settle wait for the conversions that it has begun.
func (m *Machine) awaitConversions(s *settling) {
	for receipt, ok := m.Updates.PostForConversion(); ok; receipt, ok = m.Updates.PostForConversion() {
		s.receipts = append(slices.Clip(s.receipts), receipt)
		for r := range s.outcomes {
			if s.runs[r].ran && s.outcomes[r].Status == command.Done {
				s.outcomes[r].Receipts = s.receipts
				m.amendRecord(&s.Requests[r].Request, s.runs[r].record, &s.outcomes[r])
			} else if s.outcomes[r].Status == command.Done { // It may be a copy of an earlier request of this Settle.
				s.outcomes[r].Receipts = slices.Concat(s.outcomes[r].Receipts, s.receipts)
			}
		}
	}
}
