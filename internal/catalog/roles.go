package catalog

import (
	"encoding/json"
	"fmt"

	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
)

// A plan holds three things of each role that acts in it: its right to the schemas that it names, its right to the functions
// that it has folded or inlined, and which policies apply. A change on the object's side ends the plan. One on the role's side
// ends none, or on newer servers only those with policies. All three follow from the role's groups, their attributes, and who owns the database.

// groupsSQL takes a JSON list of names. It returns the OIDs of those roles, of the current one and of all their groups, as an array.
const groupsSQL = `WITH RECURSIVE roles(oid) AS (
  SELECT oid FROM pg_catalog.pg_roles WHERE rolname = current_user OR rolname IN (SELECT pg_catalog.json_array_elements_text($1::json)::name)
  UNION SELECT pg_catalog.unnest(ARRAY(SELECT roleid FROM pg_catalog.pg_auth_members WHERE member = roles.oid)) FROM roles
) SELECT ARRAY(SELECT oid FROM roles ORDER BY oid)::text`

// Roles is some roles with all of their groups.
type Roles string

// ReadRoles returns the Roles for the current one and some others. query must keep other schemas out of the search path.
func ReadRoles(query func(sql, param string) ([]byte, error), others []string) (Roles, error) {
	names, err := json.Marshal(append([]string{}, others...))
	if err != nil {
		return "", err
	}
	oids, err := query(groupsSQL, string(names))
	return Roles(oids), err
}

// SQL returns an expression that changes with all that a plan can hold of r, if ReadRoles still gives r behind its first evaluation.
func (r Roles) SQL() string {
	return fmt.Sprintf(`ARRAY(SELECT xmin FROM pg_catalog.pg_auth_members WHERE member OPERATOR(pg_catalog.=) ANY (%[1]s) ORDER BY member, roleid),
  ARRAY(SELECT pg_catalog.concat(oid, rolsuper, rolbypassrls, rolinherit, pg_catalog.hashname(rolname)) FROM pg_catalog.pg_roles WHERE oid OPERATOR(pg_catalog.=) ANY (%[1]s) ORDER BY oid),
  (SELECT datdba FROM pg_catalog.pg_database WHERE datname OPERATOR(pg_catalog.=) pg_catalog.current_database())`, sqltext.QuoteLiteral(string(r)))
}
