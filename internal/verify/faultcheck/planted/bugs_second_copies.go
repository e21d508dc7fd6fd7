package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const secondCopiesFile, stragglerFile = machineDir + "second_copies.go", "internal/core/straggler/straggler.go"

func inSimulatedCopies(says string) goTest {
	return goTest{"./internal/verify/sim", "TestSecondCopies", says}
}

var secondCopyBugs = []Bug{
	{
		Name:  "holder-outlives-its-copys-finish",
		edits: []edit{{secondCopiesFile, "\tif claim.IsCopy() {\n\t\tm.promoteCopy(claim, m.holderOf(claim).Note())\n\t} else {", "\tif !claim.IsCopy() {"}},
		flags: []string{"--workloads=copies"}, breaks: []verdict.Promise{verdict.OneResult, verdict.Live},
	},
	{
		Name:  "copys-failure-costs-a-try",
		edits: []edit{{secondCopiesFile, "\t\tif m.removeClaim(second); hasSaved {", "\t\tcharged := holder.Note()\n\t\tcharged.Failures += note.Failures\n\t\tm.replaceNote(holder, charged)\n\t\tif m.removeClaim(second); hasSaved {"}},
		flags: []string{"--workloads=copies"}, breaks: []verdict.Promise{verdict.FairTries},
	},
	{
		Name:  "holder-saves-beside-its-copy",
		edits: []edit{{secondCopiesFile, "return pair.Yields && !pair.HasSaved", "return pair.Holder != 0"}},
		test:  inSimulatedCopies("went back"),
	},
	{
		Name:  "holder-outlives-a-copy-that-has-saved",
		edits: []edit{{secondCopiesFile, "if m.removeClaim(second); hasSaved {", "if m.removeClaim(second); hasSaved && holder == nil {"}},
		test:  inSimulatedCopies("went back"),
	},
	{
		Name:  "late-holder-fails-for-a-replaced-state",
		edits: []edit{{leaderDir + "saves.go", "case l.machine.IsOvertaken(claim) &&", "case false &&"}},
		test:  goTest{"./internal/verify/sim", "TestAHolderWhoseStateWasReplacedCostsNoTryAndDropsNoState", "has cost its job a try or its state"},
	},
	{
		Name:  "copy-is-counted-after-a-restart",
		edits: []edit{{secondCopiesFile, "\t\tm.claims.markAsCopy(m.claims.get(pair.Copy))\n", "\t\tm.claims.get(pair.Copy).run.copyUntil = stillCopy\n"}},
		test:  goTest{"./internal/verify/sim", "TestTwoClaimsAreStillOneJobAfterAllNodesHaveRestarted", "not counted once"},
	},
	{
		Name:  "group-hears-of-a-holder-that-its-copy-replaces",
		edits: []edit{{secondCopiesFile, "m.Groups.NoteDeparture(second.Bag(), &note, -1)", ""}},
		test:  inSimulatedCopies("has ended with 0 results"),
	},
	{
		Name:  "hung-copy-is-never-replaced",
		edits: []edit{{stragglerFile, "return job.Since>>job.Ended > l.Late+l.Late/2 || job.Silence>>job.Ended > l.Quiet", "return false"}},
		test:  inSimulatedCopies("hung runs hold up the end"),
	},
	{
		Name:  "sick-holder-outlasts-a-healthy-copy",
		edits: []edit{{secondCopiesFile, " || c.Ousts && pair.Copy != 0", ""}},
		test:  goTest{"./internal/verify/sim", "TestAFurtherCopyReplacesASickHolderAndNotItsCopy", "the healthy run was given up"},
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
