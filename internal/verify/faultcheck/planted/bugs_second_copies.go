package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const secondCopiesFile, stragglerFile = machineDir + "second_copies.go", "internal/core/straggler/straggler.go"

func inSimulatedCopies(says string) goTest {
	return goTest{"./internal/verify/sim", "TestSecondCopies", says}
}

func inSickFleet(says string) goTest { return goTest{"./internal/verify/sim", "TestSickFleet", says} }

var secondCopyBugs = []Bug{
	{
		Name:  "holder-outlives-its-copys-finish",
		edits: []edit{{secondCopiesFile, "\tif claim.IsCopy() {\n\t\tm.endOtherCopies(claim)\n\t\tm.promoteCopy(claim, m.holderOf(claim).Note())\n\t} else {", "\tif !claim.IsCopy() {"}},
		flags: []string{"--workloads=copies"}, breaks: []verdict.Promise{verdict.OneResult, verdict.Live},
	},
	{
		Name:  "copys-failure-costs-a-try",
		edits: []edit{{secondCopiesFile, "\thadFailed := pair.HasFailed\n", "\thadFailed, charged := pair.HasFailed, holder.Note()\n\tcharged.Failures++\n\tm.replaceNote(holder, charged)\n"}},
		flags: []string{"--workloads=copies"}, breaks: []verdict.Promise{verdict.FairTries},
	},
	{
		Name:  "holder-saves-beside-its-copy",
		edits: []edit{{saveRulesFile, "case isOvertaken:", "case false:"}},
		test:  inSimulatedCopies("went back"),
	},
	{
		Name:  "holder-saves-after-a-copy-that-has-saved",
		edits: []edit{{secondCopiesFile, "pair.WasOvertaken = pair.IsOvertaken() &&", "pair.WasOvertaken = false &&"}},
		test:  inSimulatedCopies("went back"),
	},
	{
		Name:  "late-holder-fails-for-a-replaced-state",
		edits: []edit{{leaderDir + "saves.go", "case l.machine.IsOvertaken(claim) &&", "case false &&"}},
		test:  goTest{"./internal/verify/sim", "TestAHolderWhoseStateWasReplacedCostsNoTryAndDropsNoState", "has not given way"},
	},
	{
		Name:  "copy-is-counted-after-a-restart",
		edits: []edit{{secondCopiesFile, "\t\tm.claims.markAsCopy(m.claims.get(secret))\n", "\t\tm.claims.get(secret).run.copyUntil = stillCopy\n"}},
		test:  goTest{"./internal/verify/sim", "TestTwoClaimsAreStillOneJobAfterAllNodesHaveRestarted", "not counted once"},
	},
	{
		Name:  "group-hears-of-a-holder-that-its-copy-replaces",
		edits: []edit{{secondCopiesFile, "m.Groups.NoteDeparture(second.Bag(), &note, -1)", ""}},
		test:  inSimulatedCopies("has ended with 0 results"),
	},
	{
		Name:  "hung-copy-is-never-replaced",
		edits: []edit{{stragglerFile, "return l.isCopyOverdue(job) || l.hedges(job)", "return job.Silence < job.Since && l.isCopyOverdue(job)"}},
		test:  inSimulatedCopies("hung runs hold up the end"),
	},
	{
		Name:  "further-copy-replaces-the-holder",
		edits: []edit{{secondCopiesFile, "== nil, c.Ousts && pair.HasSaved", "== nil, pair.Copy != 0"}},
		test:  inSickFleet("has stopped a healthy run"),
	},
	{
		Name:  "further-copy-stops-the-earlier-one",
		edits: []edit{{secondCopiesFile, "case len(pair.Earlier) < straggler.MostSetAside:", "case false:"}},
		test:  goTest{"./internal/verify/sim", "TestACopyThatIsSetAsideOutlastsARestartAndMayFinishFirst", "has stopped the earlier one"},
	},
	{
		Name:  "save-waits-for-a-copy",
		edits: []edit{{saveRulesFile, "m.Version() < wire.Version7 && m.isShadowed(claim)", "m.isShadowed(claim)"}},
		test:  inSickFleet("neither stored nor the end of its run"),
	},
	{
		Name:  "last-try-is-from-the-start",
		edits: []edit{{machineDir + "claims.go", "m.Version() < wire.Version7 && note.Failures+1", "note.Failures+1"}},
		test:  inSickFleet("a confirmed state has vanished"),
	},
	{
		Name:  "bad-job-stays-with-a-hung-holder",
		edits: []edit{{secondCopiesFile, "pair.Ended < patience ||", "patience > 0 ||"}},
		test:  inSickFleet("does not end"),
	},
	{
		Name:  "failing-copies-never-wait",
		edits: []edit{{stragglerFile, "promptCopies = 3", "promptCopies = 1 << 20"}},
		test:  goTest{"./internal/verify/sim", "TestIdleSlotsCostNothingAndCopiesThatAlwaysFailAreFew", "not bounded"},
	},
	{
		Name:  "copy-stays-on-its-holders-host",
		edits: []edit{{stragglerFile, "taker.SharesHost || !taker", "!taker"}},
		test:  goTest{"./internal/verify/sim", "TestACopyWaitsForAnotherHostAtAnotherGateway", "no copy came"},
	},
	{
		Name:  "outage-counts-as-a-jobs-length",
		edits: []edit{{leaderDir + "leader.go", "l.logBreak(r.machine.Clock())", ""}},
		test:  goTest{"./internal/verify/sim", "TestAnOutageIsNoPartOfAJobsLength", "no copy came"},
	},
	{
		Name:  "clocks-jump-counts-as-a-jobs-length",
		edits: []edit{{leaderDir + "log.go", "l.followClock()", ""}},
		test:  goTest{"./internal/verify/sim", "TestAJumpOfTheClockIsNoPartOfAJobsLength", "no copy came"},
	},
	{
		Name:  "restart-forgets-the-jobs-lengths",
		edits: []edit{{machineDir + "persist.go", "m.copies.Save()", ""}},
		test:  goTest{"./internal/verify/sim", "TestAHungJobIsCopiedAfterAllNodesHaveRestarted", "no copy came"},
	},
}
