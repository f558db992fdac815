package apps

import "strconv"

// An API's requests are single statements in autocommit.

func (c *client) readAccount() error {
	id := c.key(c.accounts)
	return c.expect(selected(accountRow(id)), "SELECT id, name, email, about FROM account WHERE id = $1", id)
}

func (c *client) findAccount() error {
	const sql = "SELECT id, name FROM account WHERE email = $1"
	id := c.key(c.accounts)
	if c.random.IntN(10) == 0 {
		return c.expect(selected(), sql, "no "+email(id))
	}
	return c.expect(selected(accountRow(id)[:2]), sql, email(id))
}

func (c *client) listPurchases() error {
	account := c.key(c.accounts)
	var rows [][]string
	for i := range 5 {
		rows = append(rows, purchaseRow((account+1)*purchasesEach-1-i))
	}
	return c.expect(selected(rows...), "SELECT id, product, quantity FROM purchase WHERE account = $1 ORDER BY id DESC LIMIT 5", account)
}

func (c *client) readPurchase() error {
	account := c.key(c.accounts)
	id := account*purchasesEach + c.random.IntN(purchasesEach)
	return c.expect(selected([]string{email(account), "product " + strconv.Itoa(productOf(id)), strconv.Itoa(quantityOf(id))}),
		"SELECT a.email, d.title, p.quantity FROM purchase p JOIN account a ON a.id = p.account JOIN product d ON d.id = p.product WHERE p.id = $1", id)
}

func (c *client) countPurchases() error {
	account, sum := c.key(c.accounts), 0
	for i := range purchasesEach {
		sum += quantityOf(account*purchasesEach + i)
	}
	return c.expect(selected([]string{strconv.Itoa(purchasesEach), strconv.Itoa(sum)}), "SELECT count(*), sum(quantity) FROM purchase WHERE account = $1", account)
}

func note(version int) string { return "note " + strconv.Itoa(version) }

func (c *client) readProfile() error {
	version := c.written.Profile
	return c.expect(selected([]string{strconv.Itoa(version), note(version)}), "SELECT version, note FROM profile WHERE id = $1", c.id)
}

func (c *client) updateProfile() error {
	c.written.Profile++
	return c.expect(reply{"UPDATE 1", [][]string{{strconv.Itoa(c.written.Profile)}}},
		"UPDATE profile SET version = version + 1, note = $2 WHERE id = $1 RETURNING version", c.id, note(c.written.Profile))
}

func (c *client) insertEvent() error {
	c.written.Events++
	return c.expect(reply{"INSERT 0 1", [][]string{{strconv.Itoa(c.id), strconv.Itoa(c.written.Events)}}},
		"INSERT INTO event (client, seq) VALUES ($1, $2) RETURNING client, seq", c.id, c.written.Events)
}
