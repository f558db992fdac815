package classify

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"pgcarpool/internal/upstream/backend"
)

// Effects is a set of things that a statement may do.
type Effects uint32

// The effects.
const (
	AnySetting    Effects = 1 << iota // changes settings beyond those it names
	Resets                            // returns settings to their defaults
	Holds                             // is meant to create state that cannot leave its backend
	MayHold                           // could create such state
	Releases                          // could end such state
	Opaque                            // leaves state that can be neither read nor cleared
	Listens                           // changes the channels that the backend listens on
	Draws                             // draws from sequences that it does not name
	ChangesSchema                     // is DDL on objects that others can see
	ListsPrepared                     // reads the session's prepared statements
	Deallocates                       // may deallocate statements where the session cannot follow
	Adjusts                           // changes one of ParsingSettings, if only for the transaction
	ResetsLocally                     // returns settings to their defaults until the transaction ends
	Creates                           // makes objects, which may be temporary
	Dynamic                           // takes SQL or names from values
	AnyPath                           // sets search_path to a value that is not known
	Prepares                          // makes or drops prepared statements where the session follows
	Taints                            // may leave what no scrub clears, though its client is unlikely to need it
	KeepsTypes                        // has a variable whose type the backend will not look up again, though it may come to differ
	Relaxes                           // changes, if only for the transaction, what a commit waits for or whether it tells that it stopped
	Precise                           // gives a setting a number with more digits than the server prints
	Skips                             // may do nothing because a row is there already
	Merges                            // has a MERGE that may insert
	Converts                          // gives values to parameters of types that the hint has not read, whose checks may write
	Relays                            // runs a command that does not begin with a literal where it is run
	Spells                            // has a literal or a value that could be such a command
	Mentions                          // has a value that names a function which is Opaque
)

// Unknown is what SQL that cannot be read may do, short of Opaque.
const Unknown = AnySetting | MayHold | Releases | Listens | Draws | Dynamic

// Lasting is the effects that can leave something that the client would miss, sequences aside.
const Lasting = AnySetting | Resets | Holds | MayHold | Opaque | Listens | Deallocates | Prepares

// Has reports whether any of the given effects is in e.
func (e Effects) Has(some Effects) bool { return e&some != 0 }

// Possibly returns e for code that may as well not have run. That is looked for afterwards, and pins nothing beforehand.
func (e Effects) Possibly() Effects {
	if e.Has(Holds) {
		e |= MayHold
	}
	if e.Has(Opaque) {
		e |= Unknown | Taints
	}
	return e &^ (Holds | Opaque | Relays)
}

// State is what statements may leave behind.
type State struct {
	Effects  Effects
	Settings []string // set for the session, by name
	Locals   []string // custom settings set for the transaction; these read as '' afterwards, not as NULL
	Guesses  []string // words that may name a custom setting which has been set
	Schemas  []string // put on the search path
	Defaults []Default
}

// Default is a setting that is returned to its default.
type Default struct {
	Name  string // empty for all that RESET ALL covers
	Local bool
}

// Covers reports whether d resets the setting of this lower-case name.
func (d Default) Covers(name string) bool {
	return d.Name == name || d.Name == "" && name != "role" && name != "session_authorization"
}

// Limits on the lists. Past them, broader effects stand in.
const (
	maxSettings  = 1024
	maxRefs      = 1 << 12
	maxNameBytes = 64 << 10
)

// Reset empties s and keeps its memory.
func (s *State) Reset() {
	*s = State{Settings: s.Settings[:0], Locals: s.Locals[:0], Guesses: s.Guesses[:0], Schemas: s.Schemas[:0], Defaults: s.Defaults[:0]}
}

// Add widens s to cover other.
func (s *State) Add(other *State) {
	s.Effects |= other.Effects
	for _, name := range other.Settings {
		s.AddSetting(name, false)
	}
	for _, name := range other.Locals {
		s.AddSetting(name, true)
	}
	for _, name := range other.Guesses {
		include(&s.Guesses, name)
	}
	for _, name := range other.Schemas {
		s.addSchema(name)
	}
	for _, d := range other.Defaults {
		s.addDefault(d)
	}
}

// include adds a name to a list, and reports whether there was room.
func include(list *[]string, name string) bool {
	if len(*list) == maxSettings {
		return false
	}
	if !slices.Contains(*list, name) {
		*list = append(*list, name)
	}
	return true
}

// AddSetting records a change to the setting of this lower-case name.
func (s *State) AddSetting(name string, local bool) {
	list := &s.Settings
	if AffectsParsing(name) {
		s.Effects |= Adjusts
	}
	if name == "synchronous_commit" || name == "client_min_messages" {
		s.Effects |= Relaxes
	}
	switch {
	case name == "seed":
		s.Effects |= Opaque
		return
	case local && !backend.IsCustom(name), PerTransaction(name):
		return
	case local:
		list = &s.Locals
	}
	if !include(list, name) {
		s.Effects |= Opaque
	}
}

// movesPath reports whether a setting decides which schemas are searched. A role does, through "$user".
func movesPath(name string) bool {
	return name == "search_path" || name == "role" || name == "session_authorization"
}

// addValue records what follows from the value that a setting is given.
func (s *State) addValue(setting string, value []byte) {
	if movesPath(setting) {
		s.AddPathOf(setting, string(value))
	} else if Digits(value) > PrintedDigits {
		s.Effects |= Precise
	}
}

// PrintedDigits is how many significant digits the server prints of a setting that is a real number.
const PrintedDigits = 6

// AddPathOf records the schemas that a setting's value may put on the search path.
func (s *State) AddPathOf(setting, value string) {
	if setting != "search_path" {
		if movesPath(setting) && value != "none" {
			s.addSchema(value)
		}
		return
	}
	for name := range strings.SplitSeq(value, ",") {
		if name = strings.TrimSpace(name); strings.HasPrefix(name, `"`) {
			s.addSchema(strings.ReplaceAll(strings.Trim(name, `"`), `""`, `"`))
		} else {
			s.addSchema(backend.FoldName(name))
		}
	}
}

func (s *State) addSchema(name string) {
	if name != "" && !include(&s.Schemas, name) {
		s.Effects |= AnyPath
	}
}

// resets records that a setting returns to its default. Its name is as RESET spells it, or empty if it is not known.
func (s *State) resets(name string, local bool) {
	names := []string{name}
	switch name {
	case "time":
		names = []string{"timezone"}
	case "names":
		names = []string{"client_encoding"}
	case "session", "session_authorization":
		names = []string{"session_authorization", "role"}
	case "":
		names = []string{"", "session_authorization", "role"}
	}
	for _, name := range names {
		s.addDefault(Default{name, local})
	}
}

func (s *State) addDefault(d Default) {
	if d.Local {
		s.Effects |= ResetsLocally
	} else {
		s.Effects |= Resets | AnySetting
	}
	if len(s.Defaults) >= maxSettings {
		d.Name = ""
	}
	if !slices.Contains(s.Defaults, d) {
		s.Defaults = append(s.Defaults, d)
	}
}

// Footprint is what one or more statements leave behind by themselves, and the objects through which they may leave more.
type Footprint struct {
	State
	refs []byte // each is its kind, its Key and a zero
	size int    // of refs when they were last made distinct
}

// Reset empties f and keeps its memory.
func (f *Footprint) Reset() {
	f.State.Reset()
	f.refs, f.size = f.refs[:0], 0
}

// Add widens f to cover other.
func (f *Footprint) Add(other *Footprint) {
	f.State.Add(&other.State)
	f.refs = append(f.refs, other.refs...)
	f.boundRefs()
}

// Refs yields what is done with which object. Pairs may repeat. A key lives until f changes.
func (f *Footprint) Refs() iter.Seq2[Kind, Key] {
	return func(yield func(Kind, Key) bool) {
		for rest := f.refs; len(rest) > 0; {
			end := bytes.IndexByte(rest, 0)
			if !yield(Kind(rest[0]), rest[1:end]) {
				return
			}
			rest = rest[end+1:]
		}
	}
}

// Empty reports whether f has neither references nor effects.
func (f *Footprint) Empty() bool {
	return len(f.refs) == 0 && f.Effects == 0 && len(f.Settings)+len(f.Locals)+len(f.Guesses) == 0
}

var seed = maphash.MakeSeed()

// Hash tells footprints apart by the names in them, whatever their schemas.
func (f *Footprint) Hash() (sum uint64) {
	for kind, key := range f.Refs() {
		sum += maphash.Bytes(seed, key.Name()) * uint64(kind)
	}
	return sum
}

// Does reports whether the statements do this with any object.
func (f *Footprint) Does(kind Kind) bool {
	for k := range f.Refs() {
		if k == kind {
			return true
		}
	}
	return false
}

// Calls reports whether the statements themselves call a function of this name.
func (f *Footprint) Calls(function string) bool {
	for kind, key := range f.Refs() {
		if kind == Call && string(key.Name()) == function {
			return true
		}
	}
	return false
}

// Refer records a use of an object. The schema is empty if the name is not qualified.
func (f *Footprint) Refer(kind Kind, schema, name []byte) {
	if !fitsKey(schema) || !fitsKey(name) {
		f.Effects |= Unknown
		return
	}
	f.refs = append(AppendKey(append(f.refs, byte(kind)), schema, name), 0)
	f.boundRefs()
}

// boundRefs drops repeats once there may be many.
func (f *Footprint) boundRefs() {
	if len(f.refs) < f.size+maxNameBytes {
		return
	}
	distinct := slices.CompactFunc(slices.SortedFunc(bytes.SplitSeq(f.refs[:len(f.refs)-1], []byte{0}), bytes.Compare), bytes.Equal)
	if len(distinct) > maxRefs {
		f.Effects |= Unknown
		distinct = distinct[len(distinct)-maxRefs:] // Use sorts first, and matters least
	}
	f.refs = append(bytes.Join(distinct, []byte{0}), 0)
	f.size = len(f.refs)
}

// Customs returns the custom settings among s's Settings and Locals.
func (s *State) Customs() []string {
	return slices.DeleteFunc(slices.Concat(s.Settings, s.Locals), func(name string) bool { return !backend.IsCustom(name) })
}
