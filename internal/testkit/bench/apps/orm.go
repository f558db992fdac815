package apps

import "strconv"

// An ORM prepares its statements, reads in autocommit, and gives each write a transaction.

func (c *client) findModel() error {
	_, err := c.find()
	return err
}

func (c *client) find() (id int, _ error) {
	id = c.key(c.accounts)
	return id, c.expect(selected(accountRow(id)), `SELECT "account".* FROM "account" WHERE "account"."id" = $1 ORDER BY "account"."id" LIMIT $2`, id, 1)
}

// preload reads a model, and then its children.
func (c *client) preload() error {
	account, err := c.find()
	if err != nil {
		return err
	}
	var rows [][]string
	for i := range purchasesEach {
		rows = append(rows, purchaseRow(account*purchasesEach+i))
	}
	return c.expect(selected(rows...),
		`SELECT "purchase"."id", "purchase"."product", "purchase"."quantity" FROM "purchase" WHERE "purchase"."account" IN ($1) ORDER BY "purchase"."id"`, account)
}

// reload also sees whether the trigger has run.
func (c *client) reload() error {
	version, touched := c.written.Post, "f"
	if version > 0 {
		touched = "t"
	}
	return c.expect(selected([]string{strconv.Itoa(version), note(version), touched}),
		`SELECT "post"."version", "post"."note", "post"."updated_at" IS NOT NULL FROM "post" WHERE "post"."id" = $1 LIMIT $2`, c.id, 1)
}

// save locks optimistically, by the version.
func (c *client) save() error {
	c.written.Post++
	version := c.written.Post
	return c.transact("BEGIN", func() error {
		return c.expect(reply{tag: "UPDATE 1"}, `UPDATE "post" SET "version" = $1, "note" = $2 WHERE "post"."id" = $3 AND "post"."version" = $4`,
			version, note(version), c.id, version-1)
	})
}

func (c *client) create() error { return c.transact("BEGIN", c.insertEvent) }
