package apps

import (
	"fmt"
	"strconv"
	"strings"
)

// A gateway serves any tenant on any connection. Each request is a transaction that first takes a role and claims, and
// only the tables' policies keep tenants apart: no statement names its tenant.

// serve runs a request. Two clients of three set all in one statement, as PostgREST does, and the third uses SET LOCAL for the role.
func (c *client) serve(begin, role, claims string, statement func() error) error {
	if c.id%3 == 2 {
		return c.transact(begin,
			func() error { return c.expect(reply{tag: "SET"}, "SET LOCAL ROLE "+role) },
			func() error {
				return c.expect(selected([]string{claims}), "SELECT set_config('request.jwt.claims', $1, true)", claims)
			}, statement)
	}
	return c.transact(begin, func() error {
		return c.expect(selected([]string{"public", role, claims, "/document"}), "SELECT set_config('search_path', $1, true), set_config('role', $2, true), "+
			"set_config('request.jwt.claims', $3, true), set_config('request.path', $4, true)", "public", role, claims, "/document")
	}, statement)
}

const beginReading = "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY"

func claimsOf(tenant int) string { return fmt.Sprintf(`{"role": "member", "tenant": %d}`, tenant) }

// get asks for the documents that meet a condition on $1, and expects those given.
func (c *client) get(role, claims, condition string, value int, ids ...int) error {
	var documents []string
	for _, id := range ids {
		documents = append(documents, documentJSON(id))
	}
	return c.serve(beginReading, role, claims, func() error {
		return c.expect(selected([]string{strconv.Itoa(len(ids)), "[" + strings.Join(documents, ", \n ") + "]"}),
			`WITH source AS (SELECT "id", "tenant", "title" FROM "public"."document" WHERE `+condition+` ORDER BY "id") `+
				`SELECT pg_catalog.count(t), coalesce(json_agg(t), '[]') FROM (SELECT * FROM source) t`, value)
	})
}

func (c *client) listDocuments() error {
	tenant := c.key(c.app.tenants)
	ids := make([]int, documentsEach)
	for i := range ids {
		ids[i] = tenant*documentsEach + i
	}
	return c.get("member", claimsOf(tenant), `"id" >= $1`, 0, ids...)
}

// readDocument asks for another tenant's document one time in four.
func (c *client) readDocument() error {
	tenant := c.key(c.app.tenants)
	id := tenant*documentsEach + c.random.IntN(documentsEach)
	if c.random.IntN(4) == 0 {
		return c.get("member", claimsOf((tenant+1)%c.app.tenants), `"id" = $1`, id)
	}
	return c.get("member", claimsOf(tenant), `"id" = $1`, id, id)
}

// browse has no tenant, and sees only public documents.
func (c *client) browse() error {
	id := c.key(c.app.tenants)*documentsEach + c.random.IntN(2)
	if id%documentsEach != 0 {
		return c.get("anon", `{"role": "anon"}`, `"id" = $1`, id)
	}
	return c.get("anon", `{"role": "anon"}`, `"id" = $1`, id, id)
}

// postRemark leaves the tenant and the author to their defaults.
func (c *client) postRemark() error {
	tenant := c.key(c.app.tenants)
	c.written.Remarks++
	return c.serve("BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE", "member", claimsOf(tenant), func() error {
		return c.expect(selected([]string{fmt.Sprintf(`[{"tenant":%d,"author":"member"}]`, tenant)}),
			`WITH source AS (INSERT INTO "public"."remark" ("document", "client", "seq") VALUES ($1, $2, $3) RETURNING "tenant", "author") `+
				`SELECT json_agg(t) FROM (SELECT * FROM source) t`, tenant*documentsEach, c.id, c.written.Remarks)
	})
}
