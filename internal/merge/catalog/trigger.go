package catalog

// Trigger is a user's trigger that may be enabled, on a table or on one of its partitions.
type Trigger struct {
	Name        string
	Function    uint32
	Events      Events
	Before      bool
	ForRow      bool
	Constraint  bool
	Transitions bool // it is given all of its statement's rows, as a table
	When        Expression
}

// Events is a set of a trigger's events, as in pg_trigger.tgtype.
type Events uint8

// The events.
const (
	OnInsert Events = 4
	OnDelete Events = 8
	OnUpdate Events = 16
)

// operations returns the values of TG_OP.
func (e Events) operations() []string {
	names := []string{}
	for i, name := range []string{"INSERT", "DELETE", "UPDATE"} {
		if e&(OnInsert<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// Fired lists the triggers that have any of some events.
func (t *Table) Fired(events Events) (fired []*Trigger) {
	for i := range t.Triggers {
		if t.Triggers[i].Events&events != 0 {
			fired = append(fired, &t.Triggers[i])
		}
	}
	return fired
}
