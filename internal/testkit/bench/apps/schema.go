package apps

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
)

// Role is the clients' login and the name of their database. It owns nothing, so row security binds it.
const Role = "shop"

const (
	products      = 1000
	purchasesEach = 8 // of an account
	mostTenants   = 500
	documentsEach = 10 // of a tenant; its first is public
)

// The functions below and the INSERTs of the schema must agree.

func email(account int) string { return "user" + strconv.Itoa(account) + "@example.com" }

func accountRow(id int) []string {
	key := strconv.Itoa(id)
	return []string{key, "name " + key, email(id), strings.Repeat(key+" ", 4+id%16)}
}

func productOf(purchase int) int { return purchase * 7 % products }

func quantityOf(purchase int) int { return 1 + purchase%9 }

func purchaseRow(id int) []string {
	return []string{strconv.Itoa(id), strconv.Itoa(productOf(id)), strconv.Itoa(quantityOf(id))}
}

func documentJSON(id int) string {
	return fmt.Sprintf(`{"id":%d,"tenant":%d,"title":"document %[1]d"}`, id, id/documentsEach)
}

// claimedTenant is the tenant of the request's claims, or null.
const claimedTenant = `(nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'tenant')::int`

// schema takes the numbers of accounts, products, purchases for each account, documents, and documents for each tenant.
const schema = `
CREATE TABLE account (id bigint PRIMARY KEY, name text NOT NULL, email text NOT NULL UNIQUE, about text NOT NULL);
INSERT INTO account SELECT i, 'name ' || i, 'user' || i || '@example.com', repeat(i || ' ', 4 + i %% 16) FROM generate_series(0, %[1]d - 1) i;
CREATE TABLE product (id int PRIMARY KEY, title text NOT NULL);
INSERT INTO product SELECT i, 'product ' || i FROM generate_series(0, %[2]d - 1) i;
CREATE TABLE purchase (id bigint NOT NULL, account bigint NOT NULL, product int NOT NULL, quantity int NOT NULL);
INSERT INTO purchase SELECT i, i / %[3]d, i * 7 %% %[2]d, 1 + i %% 9 FROM generate_series(0, %[1]d * %[3]d - 1) i;
ALTER TABLE purchase ADD PRIMARY KEY (id), ADD FOREIGN KEY (account) REFERENCES account, ADD FOREIGN KEY (product) REFERENCES product;
CREATE INDEX ON purchase (account, id);

CREATE TABLE profile (id int PRIMARY KEY, version int NOT NULL DEFAULT 0, note text NOT NULL DEFAULT 'note 0') WITH (fillfactor = 50);
CREATE TABLE event (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, client int NOT NULL, seq int NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE post (LIKE profile INCLUDING ALL, updated_at timestamptz) WITH (fillfactor = 50);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
CREATE TRIGGER touch BEFORE UPDATE ON post FOR EACH ROW EXECUTE FUNCTION touch();
GRANT SELECT, INSERT, UPDATE ON account, product, purchase, profile, event, post TO ` + Role + `;

CREATE TABLE document (id int PRIMARY KEY, tenant int NOT NULL, title text NOT NULL, public bool NOT NULL);
INSERT INTO document SELECT i, i / %[5]d, 'document ' || i, i %% %[5]d = 0 FROM generate_series(0, %[4]d - 1) i;
CREATE INDEX ON document (tenant, id);
CREATE TABLE remark (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, tenant int NOT NULL DEFAULT ` + claimedTenant + `,
	author text NOT NULL DEFAULT current_user, document int NOT NULL, client int NOT NULL, seq int NOT NULL);
ALTER TABLE document ENABLE ROW LEVEL SECURITY;
ALTER TABLE remark ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON document TO member USING (tenant = ` + claimedTenant + `);
CREATE POLICY shown ON document TO anon USING (public);
CREATE POLICY own ON remark TO member USING (tenant = ` + claimedTenant + `);
GRANT SELECT ON document TO member, anon;
GRANT SELECT, INSERT ON remark TO member`

// Database is the applications' tables on a server.
type Database struct {
	addr, owner string
	accounts    int
}

// Create makes the roles and the database, on a server that trusts its clients. The owner is a superuser.
func Create(ctx context.Context, addr, owner string, accounts int) (*Database, error) {
	d := &Database{addr, owner, accounts}
	if err := workload.Exec(ctx, urlOf(owner, addr, "postgres"), "CREATE ROLE member", "CREATE ROLE anon",
		"CREATE ROLE "+Role+" LOGIN NOINHERIT IN ROLE member, anon", "CREATE DATABASE "+Role); err != nil {
		return nil, err
	}
	return d, workload.Exec(ctx, d.url(), fmt.Sprintf(schema, accounts, products, purchasesEach, mostTenants*documentsEach, documentsEach), "VACUUM ANALYZE")
}

func urlOf(role, addr, database string) string {
	return fmt.Sprintf("postgres://%s@%s/%s?sslmode=disable", role, addr, database)
}

func (d *Database) url() string { return urlOf(d.owner, d.addr, Role) }

// reset takes back all writes, and gives each client its rows.
func (d *Database) reset(ctx context.Context, clients int) error {
	ids := fmt.Sprintf(" (id) SELECT generate_series(0, %d)", clients-1)
	return workload.Exec(ctx, d.url(), "TRUNCATE profile, post, event, remark", "INSERT INTO profile"+ids, "INSERT INTO post"+ids, "CHECKPOINT")
}
