package command

// Kind tells which type a command has. The values are stored, and are below 128.
type Kind uint8

// The kinds. Those from 64 on are never logged.
const (
	KindOut         Kind = 1
	KindTake        Kind = 2
	KindUpdate      Kind = 3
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
	KindElapse      Kind = 30
	KindSpill       Kind = 31
	KindPromote     Kind = 32
	KindUndo        Kind = 33
	KindAbandon     Kind = 40
	KindRenumber    Kind = 50

	KindRead        Kind = 64
	KindWatch       Kind = 65
	KindRecheck     Kind = 66
	KindReserve     Kind = 67
	KindDecline     Kind = 68
	KindCount       Kind = 69
	KindScan        Kind = 70
	KindHold        Kind = 71
	KindHome        Kind = 72
	KindInspect     Kind = 73
	KindBagVersions Kind = 74
	KindTop         Kind = 75
	KindHeld        Kind = 76
	KindUrgency     Kind = 80
	KindShip        Kind = 90
	KindArrivals    Kind = 91
	KindTurn        Kind = 92
	KindRequeue     Kind = 93
	KindReaders     Kind = 96
	KindStandby     Kind = 100
	KindCarry       Kind = 101
	KindQueue       Kind = 110
)

// makers make an empty command of each kind.
var makers = [128]func() Command{
	KindOut:         func() Command { return new(Out) },
	KindTake:        func() Command { return new(Take) },
	KindUpdate:      func() Command { return new(Update) },
	KindRenew:       func() Command { return new(Renew) },
	KindClose:       func() Command { return new(Close) },
	KindAdvance:     func() Command { return new(Advance) },
	KindDeliver:     func() Command { return new(Deliver) },
	KindDelivered:   func() Command { return new(Delivered) },
	KindExpire:      func() Command { return new(Expire) },
	KindKeep:        func() Command { return new(Keep) },
	KindForget:      func() Command { return new(Forget) },
	KindDrop:        func() Command { return new(Drop) },
	KindMark:        func() Command { return new(Mark) },
	KindAcknowledge: func() Command { return new(Acknowledge) },
	KindIndex:       func() Command { return new(Index) },
	KindVersion:     func() Command { return new(Version) },
	KindSettle:      func() Command { return newSettle() },
	KindElapse:      func() Command { return new(Elapse) },
	KindSpill:       func() Command { return new(Spill) },
	KindPromote:     func() Command { return new(Promote) },
	KindUndo:        func() Command { return new(Undo) },
	KindRenumber:    func() Command { return new(Renumber) },
	KindUrgency:     func() Command { return new(Urgency) },
	KindRead:        func() Command { return new(Read) },
	KindWatch:       func() Command { return new(Watch) },
	KindRecheck:     func() Command { return new(Recheck) },
	KindReserve:     func() Command { return new(Reserve) },
	KindQueue:       func() Command { return new(Queue) },
	KindDecline:     func() Command { return new(Decline) },
	KindCount:       func() Command { return new(Count) },
	KindScan:        func() Command { return new(Scan) },
	KindHold:        func() Command { return new(Hold) },
	KindHome:        func() Command { return new(Home) },
	KindInspect:     func() Command { return new(Inspect) },
	KindBagVersions: func() Command { return new(BagVersions) },
	KindHeld:        func() Command { return new(Held) },
	KindShip:        func() Command { return new(Ship) },
	KindAbandon:     func() Command { return new(Abandon) },
	KindArrivals:    func() Command { return new(Arrivals) },
	KindTurn:        func() Command { return new(Turn) },
	KindRequeue:     func() Command { return new(Requeue) },
	KindReaders:     func() Command { return new(Readers) },
	KindStandby:     func() Command { return new(Standby) },
	KindCarry:       func() Command { return new(Carry) },
	KindTop:         func() Command { return new(Top) },
}

//revive:disable:exported

func (*Out) Kind() Kind         { return KindOut }
func (*Take) Kind() Kind        { return KindTake }
func (*Update) Kind() Kind      { return KindUpdate }
func (*Renew) Kind() Kind       { return KindRenew }
func (*Close) Kind() Kind       { return KindClose }
func (*Advance) Kind() Kind     { return KindAdvance }
func (*Deliver) Kind() Kind     { return KindDeliver }
func (*Delivered) Kind() Kind   { return KindDelivered }
func (*Expire) Kind() Kind      { return KindExpire }
func (*Keep) Kind() Kind        { return KindKeep }
func (*Forget) Kind() Kind      { return KindForget }
func (*Drop) Kind() Kind        { return KindDrop }
func (*Mark) Kind() Kind        { return KindMark }
func (*Acknowledge) Kind() Kind { return KindAcknowledge }
func (*Index) Kind() Kind       { return KindIndex }
func (*Version) Kind() Kind     { return KindVersion }
func (*Settle) Kind() Kind      { return KindSettle }
func (*Elapse) Kind() Kind      { return KindElapse }
func (*Spill) Kind() Kind       { return KindSpill }
func (*Arrivals) Kind() Kind    { return KindArrivals }
func (*Turn) Kind() Kind        { return KindTurn }
func (*Requeue) Kind() Kind     { return KindRequeue }
func (*Readers) Kind() Kind     { return KindReaders }
func (*Promote) Kind() Kind     { return KindPromote }
func (*Undo) Kind() Kind        { return KindUndo }
func (*Renumber) Kind() Kind    { return KindRenumber }
func (*Urgency) Kind() Kind     { return KindUrgency }
func (*Read) Kind() Kind        { return KindRead }
func (*Watch) Kind() Kind       { return KindWatch }
func (*Recheck) Kind() Kind     { return KindRecheck }
func (*Reserve) Kind() Kind     { return KindReserve }
func (*Queue) Kind() Kind       { return KindQueue }
func (*Decline) Kind() Kind     { return KindDecline }
func (*Count) Kind() Kind       { return KindCount }
func (*Scan) Kind() Kind        { return KindScan }
func (*Hold) Kind() Kind        { return KindHold }
func (*Home) Kind() Kind        { return KindHome }
func (*Inspect) Kind() Kind     { return KindInspect }
func (*BagVersions) Kind() Kind { return KindBagVersions }
func (*Top) Kind() Kind         { return KindTop }
func (*Held) Kind() Kind        { return KindHeld }
