package plan

import (
	"fmt"
	"strings"
)

// Own returns the client's own statement for a mixed batch. It holds nothing that
// depends on a role's rights. After the client's columns it returns the value drawn
// from each of the plan's sequences, or NULL if the role may not read that.
func (p *Plan) Own(sql string, returns bool) string {
	var added []string
	for _, s := range p.Sequences {
		added = append(added, fmt.Sprintf(
			"CASE WHEN pg_catalog.has_sequence_privilege(%[1]s, 'USAGE, SELECT') THEN pg_catalog.currval(%[1]s) END", Regclass(s.OID)))
	}
	switch {
	case len(added) == 0:
		return sql
	case returns:
		return sql + ", " + strings.Join(added, ", ")
	}
	return sql + " RETURNING " + strings.Join(added, ", ")
}
