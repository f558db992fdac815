package check

import (
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

func TestVerdicts(t *testing.T) {
	budget := func(nodes int) func(database) Finding {
		return func(db database) Finding { return db.budget(nodes, 24) }
	}
	for _, test := range []struct {
		change  func(*database)
		check   func(database) Finding
		verdict Verdict
		mention string
	}{
		{func(*database) {}, database.login, OK, "primary"},
		{func(db *database) { db.version = 140012 }, database.login, Warning, "tested on 15"},
		{func(db *database) { db.version = 180009 }, database.login, OK, "primary"},
		{func(db *database) { db.version = 200000 }, database.login, Warning, "tested on 15 to 19"},
		{func(db *database) { db.InUse = 10 }, func(db database) Finding { return db.budget(3, 0) }, OK, "3 x about 26"},
		{func(*database) {}, func(db database) Finding { return db.budget(40, 0) }, Failed, "run fewer nodes"},
		{func(*database) {}, database.durability, OK, "fsync is on"},
		{func(db *database) { db.Fsync = false }, database.durability, Failed, "fsync is off"},
		{func(db *database) { db.FullPageWrites = false }, database.durability, Warning, "full_page_writes"},
		{func(db *database) { db.SynchronousCommit = "off" }, database.durability, Warning, "synchronous_commit"},
		{func(db *database) { db.WALCompression = "off" }, database.checkpoints, OK, "try lz4"},
		{func(db *database) { db.HugePages, db.HugePagesNeeded = "try", 2200 }, database.memory, OK, "reserve 2200"},
		{func(db *database) { db.HugePages, db.HugePagesNeeded = "on", 2200 }, database.memory, OK, "uses huge pages"},
		{func(db *database) { db.HugePages, db.HugePagesNeeded = "off", -1 }, database.memory, OK, "little"},
		{func(db *database) { db.WALCompression = "zstd" }, database.checkpoints, OK, "is zstd"},
		{func(*database) {}, database.failover, OK, "no standby"},
		{func(db *database) { db.Replicas = 1 }, database.failover, Warning, "may lack"},
		{func(db *database) { db.SynchronousStandbys = "*" }, database.failover, Warning, "will wait"},
		{func(db *database) { db.SynchronousStandbys, db.Candidates = "*", 1 }, database.failover, OK, "commits wait"},
		{func(db *database) { db.SynchronousStandbys, db.Replicas = "db2", 1 }, database.failover, Warning, "will wait"},
		{func(db *database) { db.SynchronousStandbys, db.Candidates = "ANY 2 (a, b)", 1 }, database.failover, Warning, "will wait"},
		{func(db *database) { db.SynchronousStandbys, db.Candidates = "2(a, b)", 2 }, database.failover, OK, "commits wait"},
		{func(db *database) { db.SynchronousStandbys, db.Replicas, db.SynchronousCommit = "*", 1, "local" }, database.failover, Warning, "local"},
		{func(db *database) { db.InUse = 1 }, budget(4), OK, "= 96"},
		{func(db *database) { db.InUse = 2 }, budget(4), Warning, "2 in use"},
		{func(*database) {}, budget(5), Failed, "allows 97"},
	} {
		db := database{version: 150018, Fsync: true, FullPageWrites: true, SynchronousCommit: "on", Survey: share.Survey{Connections: share.Connections{Allowed: 97}}}
		test.change(&db)
		if got := test.check(db); got.Verdict != test.verdict || !strings.Contains(got.Text, test.mention) {
			t.Errorf("%+v: got %+v, want %s with %q", db, got, test.verdict, test.mention)
		}
	}
}
