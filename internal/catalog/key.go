package catalog

// The major versions of PostgreSQL whose catalogs, functions and commands are known. On any other nothing is proved, and on a later one nothing merges.
const OldestMajor, NewestMajor = 15, 19

// FirstUserOID is above the OIDs of all that is built in.
const FirstUserOID = 16384

// Key stands for every relation, function, type and operator that fits it, but for temporary ones.
type Key struct {
	Form   Form
	Schema string // empty for any
	Name   string
	OID    uint32
}

// Form is the way in which a Key selects.
type Form string

// The forms.
const (
	Named       Form = "name"        // by Schema and Name. Without a schema it yields only Many if too many have the name
	Everywhere  Form = "everywhere"  // by Name, however many schemas have it
	Like        Form = "like"        // the relations and types, not built in, of Schema whose name may fit the LIKE pattern in Name
	Fields      Form = "fields"      // the functions, not built in, that can be written as a field of a row
	Numbered    Form = "oid"         // by OID. That of a row type stands for its relation
	Projections Form = "projections" // the rows of PostGIS's spatial_ref_sys
	Ambient     Form = "ambient"     // what no name leads to: casts, operators, their classes and event triggers
)

// ByName returns the Key of a name. The schema is empty if the search path decides.
func ByName(schema, name string) Key { return Key{Form: Named, Schema: schema, Name: name} }

// ByOID returns the Key of an OID.
func ByOID(oid uint32) Key { return Key{Form: Numbered, OID: oid} }
