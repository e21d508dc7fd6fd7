package planted

import (
	"slices"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

var (
	lost      = []verdict.Promise{verdict.Durable, verdict.TrueNone, verdict.Linearizable}
	repeated  = []verdict.Promise{verdict.Once, verdict.OneAnswer, verdict.OneResult, verdict.Linearizable}
	falseNone = []verdict.Promise{verdict.TrueNone, verdict.Linearizable}
)

// Bugs are all the planted bugs. Each package of the product has its own file of them.
var Bugs = slices.Concat(
	backupBugs,
	batchBugs,
	capBugs,
	catalogBugs,
	clockBugs,
	consensusBugs,
	exporterBugs,
	gatewayBugs,
	pythonBugs,
	rangeBugs,
	readBugs,
	httpapiBugs,
	inputBugs,
	loadBugs,
	loaderBugs,
	roomBugs,
	routingBugs,
	leaderBugs,
	libraryBugs,
	machineBugs,
	memberBugs,
	outageBugs,
	recoveryBugs,
	spanBugs,
	startBugs,
	steeringBugs,
	rateBugs,
	renewalBugs,
	repairBugs,
	saveBugs,
	billBugs,
	scheduleBugs,
	secondCopyBugs,
	settleBugs,
	sharingBugs,
	shortcutBugs,
	siteBugs,
	storeBugs,
	undoBugs,
	valueBugs,
	versionBugs,
	viewBugs,
	waitBugs,
	watchBugs,
	walBugs,
)
