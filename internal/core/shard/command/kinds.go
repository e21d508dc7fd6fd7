package command

import "github.com/shardline/shardline/internal/protocol/wire"

// Kind tells which type a command has. The values are stored.
type Kind uint8

// Kinds is the size of a table that has a row for each Kind.
const Kinds = 256

// IsKnown reports whether this release has commands of the kind.
func (k Kind) IsKnown() bool { return kinds[k].empty != nil }

// IsLogged reports whether a log may hold commands of the kind.
func (k Kind) IsLogged() bool { return k < 64 || k >= 128 && k < 192 }

// The kinds. Those from 64 to 127 and from 192 on are never logged. Those from 128 on need cluster version 6.
const (
	KindOut         Kind = 1
	KindTake        Kind = 2
	KindUpdate      Kind = 3
	KindMarkTaken   Kind = 4
	KindRenew       Kind = 7
	KindClose       Kind = 8
	KindAdvance     Kind = 9
	KindDeliver     Kind = 10
	KindDelivered   Kind = 11
	KindExpire      Kind = 12
	KindKeep        Kind = 13
	KindForget      Kind = 14
	KindDrop        Kind = 15
	KindMark        Kind = 16
	KindAcknowledge Kind = 17
	KindIndex       Kind = 18
	KindVersion     Kind = 19
	KindSettle      Kind = 20
	KindArrived     Kind = 26
	KindConvert     Kind = 27
	KindConverted   Kind = 28
	KindElapse      Kind = 30
	KindSpill       Kind = 31
	KindPromote     Kind = 32
	KindUndo        Kind = 33
	KindOpenView    Kind = 34
	KindDropView    Kind = 35
	KindAssign      Kind = 36
	KindAbandon     Kind = 40
	KindWiden       Kind = 41
	KindEnlist      Kind = 42
	KindObey        Kind = 43
	KindClosePart   Kind = 44
	KindUnlist      Kind = 45
	KindRespan      Kind = 46
	KindResolve     Kind = 47
	KindTry         Kind = 48
	KindTried       Kind = 49
	KindRenumber    Kind = 50
	KindPutOff      Kind = 51
	KindReportTaken Kind = 53
	KindRecount     Kind = 54
	KindPause       Kind = 56
	KindCountOn     Kind = 63
	KindBooking     Kind = 21
	KindBarClaims   Kind = 22
	KindSetCap      Kind = 37
	KindTrim        Kind = 38
	KindBeginTenure Kind = 39
	KindRedirect    Kind = 29
	KindNoteStage   Kind = 23

	KindMendValues  Kind = 55
	KindBeginPut    Kind = 57
	KindPutPiece    Kind = 58
	KindSealPut     Kind = 59
	KindDeleteValue Kind = 60
	KindDropPieces  Kind = 61
	KindEndPuts     Kind = 62
	KindGiveBack    Kind = 52

	KindRead        Kind = 64
	KindWatch       Kind = 65
	KindRecheck     Kind = 66
	KindReserve     Kind = 67
	KindDecline     Kind = 68
	KindCount       Kind = 69
	KindScan        Kind = 70
	KindCheckLeader Kind = 71
	KindHome        Kind = 72
	KindInspect     Kind = 73
	KindBagVersions Kind = 74
	KindTop         Kind = 75
	KindHeld        Kind = 76
	KindInquire     Kind = 77
	KindHeartbeat   Kind = 78
	KindReport      Kind = 79
	KindSupply      Kind = 81
	KindFindTake    Kind = 82
	KindWatchJobs   Kind = 83
	KindKeepTaken   Kind = 84
	KindStarved     Kind = 85
	KindHurry       Kind = 86
	KindAwaitRuns   Kind = 87
	KindCarryOn     Kind = 88
	KindTopOfEach   Kind = 89
	KindShip        Kind = 90
	KindArrivals    Kind = 91
	KindTurn        Kind = 92
	KindRequeue     Kind = 93
	KindCheckRoom   Kind = 94
	KindFindNotes   Kind = 95
	KindReaders     Kind = 96
	KindScanColumns Kind = 97
	KindGlance      Kind = 208
	KindLocate      Kind = 244
	KindListBags    Kind = 221
	KindStandby     Kind = 100
	KindCarry       Kind = 101
	KindSpans       Kind = 102
	KindPartReport  Kind = 103
	KindSeek        Kind = 104
	KindQueue       Kind = 110
	KindStep        Kind = 113
	KindScout       Kind = 114
	KindMeasure     Kind = 124
	KindDescribe    Kind = 106
	KindFollow      Kind = 107

	KindFollowNumbers Kind = 119

	KindAskStage     Kind = 111
	KindFindOpenJobs Kind = 112

	KindClaimCopy      Kind = 136
	KindBreak          Kind = 137
	KindGiveWay        Kind = 183
	KindFindStragglers Kind = 200

	KindSetPolicy   Kind = 148
	KindAskPermits  Kind = 250
	KindBorrowShare Kind = 251
	KindRebooking   Kind = 252

	KindPostAccounts Kind = 156
	KindOvertake     Kind = 157

	KindCheckPieces Kind = 108
	KindCheckValues Kind = 109

	KindTouchPut   Kind = 115
	KindGetPiece   Kind = 116
	KindListValues Kind = 117
	KindPutWaits   Kind = 98
	KindListStuck  Kind = 99
	KindReserveJob Kind = 126

	// 128 and 129 are the prefixes of saves.go.
	KindGetState Kind = 192
)

// kinds has a row for each kind. Its type is in the file of its feature, the leader serves it by
// leader/handlers.go, and replicas apply it by machine/handlers.go.
var kinds = [Kinds]struct {
	// empty makes a command to decode into.
	empty func() Command
	// since is the cluster version that brought the kind.
	since uint32
	// cost is nil for the calls that keep leases, reservations, probes and outboxes going, which their senders bound.
	// So it is for counts, tops and pages, which have waited at their gateway and should not wait again for each shard.
	cost func(c Command, bytes int) Cost
	// These three say which of a policy's gates a command must pass. See growth.go.
	grows      Growth
	size       func(Command) (space uint64, bytes int64)
	startsJobs func(Command) bool
}{
	KindOut:         {empty: empty[Out], since: wire.Version1, cost: costOfWrite, grows: ByTuples, size: sizeOfOut},
	KindTake:        {empty: empty[Take], since: wire.Version1, cost: costOfTake, startsJobs: takeClaims},
	KindUpdate:      {empty: empty[Update], since: wire.Version1, cost: sized(Cost{Class: Plain, MayPark: true}), grows: ByMatch},
	KindRenew:       {empty: empty[Renew], since: wire.Version1, cost: sized(Cost{Class: Ending, MayPark: true})}, // Its lease is running.
	KindClose:       {empty: empty[Close], since: wire.Version1, cost: sized(Cost{Class: Ending, OutlivesCaller: true})},
	KindAdvance:     {empty: empty[Advance], since: wire.Version1, cost: sized(Cost{Class: Ending})}, // Its take's reservation would run out.
	KindDeliver:     {empty: empty[Deliver], since: wire.Version1},
	KindOvertake:    {empty: empty[Overtake], since: wire.Version7},
	KindDelivered:   {empty: empty[Delivered], since: wire.Version1},
	KindExpire:      {empty: empty[Expire], since: wire.Version1},
	KindKeep:        {empty: empty[Keep], since: wire.Version1},
	KindForget:      {empty: empty[Forget], since: wire.Version1},
	KindDrop:        {empty: empty[Drop], since: wire.Version1},
	KindMark:        {empty: empty[Mark], since: wire.Version1},
	KindAcknowledge: {empty: empty[Acknowledge], since: wire.Version1, cost: sized(Cost{Class: Ending, OutlivesCaller: true})},
	KindIndex:       {empty: empty[Index], since: wire.Version1},
	KindVersion:     {empty: empty[Version], since: wire.Version1},
	KindSettle:      {empty: func() Command { return newSettle() }, since: wire.Version1, cost: costOfSettle, grows: ByEnding, startsJobs: settleClaims},
	KindElapse:      {empty: empty[Elapse], since: wire.Version2},
	KindSpill:       {empty: empty[Spill], since: wire.Version2},
	KindPromote:     {empty: empty[Promote], since: wire.Version2},
	KindUndo:        {empty: empty[Undo], since: wire.Version3, cost: sized(Cost{Class: Ending, MayPark: true, OutlivesCaller: true})}, // It may wait for a wide bag's home.
	KindOpenView:    {empty: empty[OpenView], since: wire.Version4},
	KindDropView:    {empty: empty[DropView], since: wire.Version4},
	KindAssign:      {empty: empty[Assign], since: wire.Version4},
	KindAbandon:     {empty: empty[Abandon], since: wire.Version3},
	KindWiden:       {empty: empty[Widen], since: wire.Version4},
	KindEnlist:      {empty: empty[Enlist], since: wire.Version4},
	KindObey:        {empty: empty[Obey], since: wire.Version4},
	KindClosePart:   {empty: empty[ClosePart], since: wire.Version4},
	KindUnlist:      {empty: empty[Unlist], since: wire.Version4},
	KindRespan:      {empty: empty[Respan], since: wire.Version4},
	KindResolve:     {empty: empty[Resolve], since: wire.Version4, grows: ByMatch},
	KindTry:         {empty: empty[Try], since: wire.Version4, grows: ByMatch},
	KindTried:       {empty: empty[Tried], since: wire.Version4},
	KindArrived:     {empty: empty[Arrived], since: wire.Version5},
	KindConvert:     {empty: empty[Convert], since: wire.Version5},
	KindConverted:   {empty: empty[Converted], since: wire.Version5},
	KindRedirect:    {empty: empty[Redirect], since: wire.Version5, cost: sized(Cost{Class: Plain})},
	KindRenumber:    {empty: empty[Renumber], since: wire.Version3},
	KindPutOff:      {empty: empty[PutOff], since: wire.Version5},
	KindMarkTaken:   {empty: empty[MarkTaken], since: wire.Version5},
	KindReportTaken: {empty: empty[ReportTaken], since: wire.Version5},
	KindRecount:     {empty: empty[Recount], since: wire.Version5},
	KindPause:       {empty: empty[Pause], since: wire.Version4},
	KindCountOn:     {empty: empty[CountOn], since: wire.Version4},
	KindBooking:     {empty: empty[Booking], since: wire.Version5},
	KindBarClaims:   {empty: empty[BarClaims], since: wire.Version5},
	KindSetCap:      {empty: empty[SetCap], since: wire.Version4},
	KindTrim:        {empty: empty[Trim], since: wire.Version4},
	KindBeginTenure: {empty: empty[BeginTenure], since: wire.Version4},

	KindRead:        {empty: empty[Read], since: wire.Version1, cost: sized(Cost{Class: Plain, MayPark: true})},
	KindWatch:       {empty: empty[Watch], since: wire.Version1},
	KindRecheck:     {empty: empty[Recheck], since: wire.Version1},
	KindReserve:     {empty: empty[Reserve], since: wire.Version1},
	KindDecline:     {empty: empty[Decline], since: wire.Version1},
	KindCount:       {empty: empty[Count], since: wire.Version1},
	KindScanColumns: {empty: empty[ScanColumns], since: wire.Version4},
	KindGlance:      {empty: empty[Glance], since: wire.Version6},
	KindLocate:      {empty: empty[Locate], since: wire.Version6},
	KindScan:        {empty: empty[Scan], since: wire.Version1},
	KindCheckLeader: {empty: empty[CheckLeader], since: wire.Version1},
	KindHome:        {empty: empty[Home], since: wire.Version1, cost: sized(Cost{Class: Plain, MayPark: true})},
	KindInspect:     {empty: empty[Inspect], since: wire.Version1},
	KindListBags:    {empty: empty[ListBags], since: wire.Version7},
	KindBagVersions: {empty: empty[BagVersions], since: wire.Version2},
	KindTop:         {empty: empty[Top], since: wire.Version2},
	KindHeld:        {empty: empty[Held], since: wire.Version2},
	KindInquire:     {empty: empty[Inquire], since: wire.Version4},
	KindHeartbeat:   {empty: empty[Heartbeat], since: wire.Version4},
	KindReport:      {empty: empty[Report], since: wire.Version4},
	KindFindTake:    {empty: empty[FindTake], since: wire.Version5},
	KindWatchJobs:   {empty: empty[WatchJobs], since: wire.Version5},
	KindKeepTaken:   {empty: empty[KeepTaken], since: wire.Version5},
	KindHurry:       {empty: empty[Hurry], since: wire.Version5},
	KindCheckRoom:   {empty: empty[CheckRoom], since: wire.Version5, cost: sized(Cost{Class: Plain, MayPark: true})},
	KindFindNotes:   {empty: empty[FindNotes], since: wire.Version5},
	KindStarved:     {empty: empty[Starved], since: wire.Version4},
	KindSupply:      {empty: empty[Supply], since: wire.Version4},
	KindShip:        {empty: empty[Ship], since: wire.Version3, cost: costOfShip, grows: ByMove, size: sizeOfShip},
	KindArrivals:    {empty: empty[Arrivals], since: wire.Version3},
	KindTurn:        {empty: empty[Turn], since: wire.Version3},
	KindRequeue:     {empty: empty[Requeue], since: wire.Version3, cost: sized(Cost{Class: Bulk, MayPark: true})},
	KindReaders:     {empty: empty[Readers], since: wire.Version3},
	KindStandby:     {empty: empty[Standby], since: wire.Version3},
	KindCarry:       {empty: empty[Carry], since: wire.Version3},
	KindSpans:       {empty: empty[Spans], since: wire.Version4},
	KindPartReport:  {empty: empty[PartReport], since: wire.Version4},
	KindSeek:        {empty: empty[Seek], since: wire.Version4},
	KindAwaitRuns:   {empty: empty[AwaitRuns], since: wire.Version5},
	KindCarryOn:     {empty: empty[CarryOn], since: wire.Version5},
	KindTopOfEach:   {empty: empty[TopOfEach], since: wire.Version5},
	KindQueue:       {empty: empty[Queue], since: wire.Version3},
	KindMeasure:     {empty: empty[Measure], since: wire.Version4},
	KindDescribe:    {empty: empty[Describe], since: wire.Version4},
	KindFollow:      {empty: empty[Follow], since: wire.Version4},

	KindStep:  {empty: empty[Step], since: wire.Version6, cost: sized(Cost{Class: Bulk, MayPark: true})},
	KindScout: {empty: empty[Scout], since: wire.Version6},

	KindFollowNumbers: {empty: empty[FollowNumbers], since: wire.Version5},

	KindNoteStage:    {empty: empty[NoteStage], since: wire.Version6},
	KindAskStage:     {empty: empty[AskStage], since: wire.Version6},
	KindFindOpenJobs: {empty: empty[FindOpenJobs], since: wire.Version6},

	KindClaimCopy:      {empty: empty[ClaimCopy], since: wire.Version6, cost: sized(Cost{Class: Plain}), startsJobs: always},
	KindGiveWay:        {empty: empty[GiveWay], since: wire.Version6},
	KindBreak:          {empty: empty[Break], since: wire.Version6},
	KindFindStragglers: {empty: empty[FindStragglers], since: wire.Version6},

	KindSetPolicy:   {empty: empty[SetPolicy], since: wire.Version6},
	KindAskPermits:  {empty: empty[AskPermits], since: wire.Version6},
	KindRebooking:   {empty: empty[Rebooking], since: wire.Version7},
	KindBorrowShare: {empty: empty[BorrowShare], since: wire.Version7},

	KindPostAccounts: {empty: empty[PostAccounts], since: wire.Version6},

	KindBeginPut:    {empty: empty[BeginPut], since: wire.Version4, cost: costOfWrite, grows: ByPieces, size: sizeOfPut},
	KindPutPiece:    {empty: empty[PutPiece], since: wire.Version4, cost: costOfPutPiece, grows: ByPieces, size: sizeOfPiece},
	KindSealPut:     {empty: empty[SealPut], since: wire.Version4, cost: sized(Cost{Class: Ending})},
	KindDeleteValue: {empty: empty[DeleteValue], since: wire.Version4, cost: sized(Cost{Class: Ending})},
	KindDropPieces:  {empty: empty[DropPieces], since: wire.Version4},
	KindEndPuts:     {empty: empty[EndPuts], since: wire.Version4},
	KindTouchPut:    {empty: empty[TouchPut], since: wire.Version4},
	KindGetPiece:    {empty: empty[GetPiece], since: wire.Version4, cost: costOfGetPiece},
	KindListValues:  {empty: empty[ListValues], since: wire.Version4},
	KindPutWaits:    {empty: empty[PutWaits], since: wire.Version5},
	KindListStuck:   {empty: empty[ListStuck], since: wire.Version5},
	KindGiveBack:    {empty: empty[GiveBack], since: wire.Version5},
	KindMendValues:  {empty: empty[MendValues], since: wire.Version5},
	KindCheckPieces: {empty: empty[CheckPieces], since: wire.Version5},
	KindCheckValues: {empty: empty[CheckValues], since: wire.Version5},
	KindGetState:    {empty: empty[GetState], since: wire.Version6},
	KindReserveJob:  {empty: empty[ReserveJob], since: wire.Version4, startsJobs: always},
}

func empty[T any, C interface {
	*T
	Command
}]() Command {
	return C(new(T))
}
