package catalog

import "encoding/json"

const (
	// ErasKey names the setting that holds the Eras. Earlier releases pass it on like any other.
	ErasKey = "eras"
	// keptEras bounds Eras.Latest.
	keptEras = 64
)

// Eras are random numbers that a catalog logs now and then. Within one history they only ever grow in number,
// so two catalogs that disagree on an era have both gone on from a copy.
type Eras struct {
	Count uint64 `json:"count"`
	// Latest are the last few, oldest first.
	Latest []uint64 `json:"latest"`
}

// Eras returns those of this version.
func (s *State) Eras() (eras Eras) {
	value, _ := s.Setting(ErasKey)
	_ = json.Unmarshal([]byte(value), &eras) // A new cluster has none.
	return eras
}

// BeginEra returns the change that adds an era to this version's. No other such change may be on its way.
func (s *State) BeginEra(era uint64) Change {
	eras := s.Eras()
	kept := eras.Latest[max(0, len(eras.Latest)+1-keptEras):]
	value, _ := json.Marshal(Eras{eras.Count + 1, append(kept, era)}) // Numbers always encode.
	return Change{Kind: PutSetting, Setting: &Setting{Key: ErasKey, Value: string(value)}}
}

// Contradict reports whether e and other disagree on the last era that both have, if they still know it.
func (e Eras) Contradict(other Eras) bool {
	shared := min(e.Count, other.Count)
	mine, known := e.numbered(shared)
	theirs, alsoKnown := other.numbered(shared)
	return known && alsoKnown && mine != theirs
}

// numbered returns an era by its number, from 1 to Count.
func (e Eras) numbered(number uint64) (era uint64, known bool) {
	if number == 0 || e.Count-number >= uint64(len(e.Latest)) {
		return 0, false
	}
	return e.Latest[len(e.Latest)-1-int(e.Count-number)], true
}
