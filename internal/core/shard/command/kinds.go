package command

import "github.com/shardline/shardline/internal/protocol/wire"

// Kind tells which type a command has. The values are stored.
type Kind uint8

// Kinds is the size of a table that has a row for each Kind.
const Kinds = 256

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
	KindFindStragglers Kind = 200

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
}{
	KindOut:         {empty[Out], wire.Version1},
	KindTake:        {empty[Take], wire.Version1},
	KindUpdate:      {empty[Update], wire.Version1},
	KindRenew:       {empty[Renew], wire.Version1},
	KindClose:       {empty[Close], wire.Version1},
	KindAdvance:     {empty[Advance], wire.Version1},
	KindDeliver:     {empty[Deliver], wire.Version1},
	KindDelivered:   {empty[Delivered], wire.Version1},
	KindExpire:      {empty[Expire], wire.Version1},
	KindKeep:        {empty[Keep], wire.Version1},
	KindForget:      {empty[Forget], wire.Version1},
	KindDrop:        {empty[Drop], wire.Version1},
	KindMark:        {empty[Mark], wire.Version1},
	KindAcknowledge: {empty[Acknowledge], wire.Version1},
	KindIndex:       {empty[Index], wire.Version1},
	KindVersion:     {empty[Version], wire.Version1},
	KindSettle:      {func() Command { return newSettle() }, wire.Version1},
	KindElapse:      {empty[Elapse], wire.Version2},
	KindSpill:       {empty[Spill], wire.Version2},
	KindPromote:     {empty[Promote], wire.Version2},
	KindUndo:        {empty[Undo], wire.Version3},
	KindOpenView:    {empty[OpenView], wire.Version4},
	KindDropView:    {empty[DropView], wire.Version4},
	KindAssign:      {empty[Assign], wire.Version4},
	KindAbandon:     {empty[Abandon], wire.Version3},
	KindWiden:       {empty[Widen], wire.Version4},
	KindEnlist:      {empty[Enlist], wire.Version4},
	KindObey:        {empty[Obey], wire.Version4},
	KindClosePart:   {empty[ClosePart], wire.Version4},
	KindUnlist:      {empty[Unlist], wire.Version4},
	KindRespan:      {empty[Respan], wire.Version4},
	KindResolve:     {empty[Resolve], wire.Version4},
	KindTry:         {empty[Try], wire.Version4},
	KindTried:       {empty[Tried], wire.Version4},
	KindArrived:     {empty[Arrived], wire.Version5},
	KindConvert:     {empty[Convert], wire.Version5},
	KindConverted:   {empty[Converted], wire.Version5},
	KindRedirect:    {empty[Redirect], wire.Version5},
	KindRenumber:    {empty[Renumber], wire.Version3},
	KindPutOff:      {empty[PutOff], wire.Version5},
	KindMarkTaken:   {empty[MarkTaken], wire.Version5},
	KindReportTaken: {empty[ReportTaken], wire.Version5},
	KindRecount:     {empty[Recount], wire.Version5},
	KindPause:       {empty[Pause], wire.Version4},
	KindCountOn:     {empty[CountOn], wire.Version4},
	KindBooking:     {empty[Booking], wire.Version5},
	KindBarClaims:   {empty[BarClaims], wire.Version5},
	KindSetCap:      {empty[SetCap], wire.Version4},
	KindTrim:        {empty[Trim], wire.Version4},
	KindBeginTenure: {empty[BeginTenure], wire.Version4},

	KindRead:        {empty[Read], wire.Version1},
	KindWatch:       {empty[Watch], wire.Version1},
	KindRecheck:     {empty[Recheck], wire.Version1},
	KindReserve:     {empty[Reserve], wire.Version1},
	KindDecline:     {empty[Decline], wire.Version1},
	KindCount:       {empty[Count], wire.Version1},
	KindScanColumns: {empty[ScanColumns], wire.Version4},
	KindScan:        {empty[Scan], wire.Version1},
	KindCheckLeader: {empty[CheckLeader], wire.Version1},
	KindHome:        {empty[Home], wire.Version1},
	KindInspect:     {empty[Inspect], wire.Version1},
	KindBagVersions: {empty[BagVersions], wire.Version2},
	KindTop:         {empty[Top], wire.Version2},
	KindHeld:        {empty[Held], wire.Version2},
	KindInquire:     {empty[Inquire], wire.Version4},
	KindHeartbeat:   {empty[Heartbeat], wire.Version4},
	KindReport:      {empty[Report], wire.Version4},
	KindFindTake:    {empty[FindTake], wire.Version5},
	KindWatchJobs:   {empty[WatchJobs], wire.Version5},
	KindKeepTaken:   {empty[KeepTaken], wire.Version5},
	KindHurry:       {empty[Hurry], wire.Version5},
	KindCheckRoom:   {empty[CheckRoom], wire.Version5},
	KindFindNotes:   {empty[FindNotes], wire.Version5},
	KindStarved:     {empty[Starved], wire.Version4},
	KindSupply:      {empty[Supply], wire.Version4},
	KindShip:        {empty[Ship], wire.Version3},
	KindArrivals:    {empty[Arrivals], wire.Version3},
	KindTurn:        {empty[Turn], wire.Version3},
	KindRequeue:     {empty[Requeue], wire.Version3},
	KindReaders:     {empty[Readers], wire.Version3},
	KindStandby:     {empty[Standby], wire.Version3},
	KindCarry:       {empty[Carry], wire.Version3},
	KindSpans:       {empty[Spans], wire.Version4},
	KindPartReport:  {empty[PartReport], wire.Version4},
	KindSeek:        {empty[Seek], wire.Version4},
	KindAwaitRuns:   {empty[AwaitRuns], wire.Version5},
	KindCarryOn:     {empty[CarryOn], wire.Version5},
	KindTopOfEach:   {empty[TopOfEach], wire.Version5},
	KindQueue:       {empty[Queue], wire.Version3},
	KindMeasure:     {empty[Measure], wire.Version4},
	KindDescribe:    {empty[Describe], wire.Version4},
	KindFollow:      {empty[Follow], wire.Version4},

	KindStep:  {empty[Step], wire.Version6},
	KindScout: {empty[Scout], wire.Version6},

	KindFollowNumbers: {empty[FollowNumbers], wire.Version5},

	KindNoteStage:    {empty[NoteStage], wire.Version6},
	KindAskStage:     {empty[AskStage], wire.Version6},
	KindFindOpenJobs: {empty[FindOpenJobs], wire.Version6},

	KindClaimCopy:      {empty[ClaimCopy], wire.Version6},
	KindFindStragglers: {empty[FindStragglers], wire.Version6},

	KindBeginPut:    {empty[BeginPut], wire.Version4},
	KindPutPiece:    {empty[PutPiece], wire.Version4},
	KindSealPut:     {empty[SealPut], wire.Version4},
	KindDeleteValue: {empty[DeleteValue], wire.Version4},
	KindDropPieces:  {empty[DropPieces], wire.Version4},
	KindEndPuts:     {empty[EndPuts], wire.Version4},
	KindTouchPut:    {empty[TouchPut], wire.Version4},
	KindGetPiece:    {empty[GetPiece], wire.Version4},
	KindListValues:  {empty[ListValues], wire.Version4},
	KindPutWaits:    {empty[PutWaits], wire.Version5},
	KindListStuck:   {empty[ListStuck], wire.Version5},
	KindGiveBack:    {empty[GiveBack], wire.Version5},
	KindMendValues:  {empty[MendValues], wire.Version5},
	KindCheckPieces: {empty[CheckPieces], wire.Version5},
	KindCheckValues: {empty[CheckValues], wire.Version5},
	KindGetState:    {empty[GetState], wire.Version6},
	KindReserveJob:  {empty[ReserveJob], wire.Version4},
}

func empty[T any, C interface {
	*T
	Command
}]() Command {
	return C(new(T))
}
