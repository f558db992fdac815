package check

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/front/auth"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
	"github.com/pgcarpool/pgcarpool/internal/upstream/share"
)

// Hardened databases withhold the statistics views, so this calls the functions behind them.
const factsSQL = `
SELECT pg_catalog.json_build_object(
	'Release', pg_catalog.current_setting('server_version'),
	'Fsync', pg_catalog.current_setting('fsync')::bool,
	'FullPageWrites', pg_catalog.current_setting('full_page_writes')::bool,
	'WALCompression', pg_catalog.current_setting('wal_compression'),
	'HugePages', coalesce(pg_catalog.current_setting('huge_pages_status', true), pg_catalog.current_setting('huge_pages')),
	'HugePagesNeeded', pg_catalog.current_setting('shared_memory_size_in_huge_pages')::int,
	'SynchronousCommit', pg_catalog.current_setting('synchronous_commit'),
	'SynchronousStandbys', pg_catalog.current_setting('synchronous_standby_names'),
	'LacksBarrier', NOT ` + backend.MayBarrierSQL + `,
	'Replicas', (SELECT pg_catalog.count(*) FROM pg_catalog.pg_stat_get_wal_senders()),
	'Candidates', ` + backend.CandidatesSQL + `)`

// database is what the checks need to know of the primary.
type database struct {
	own     backend.Login
	address string
	version int
	standby bool
	blind   bool       // the proxy's login hides whether it is read-only
	names   [][]string // of its databases; nil if they may not be read

	Release             string
	Fsync               bool
	FullPageWrites      bool
	WALCompression      string
	HugePages           string // "try" if the server does not tell
	HugePagesNeeded     int    // negative on a system without them
	SynchronousCommit   string
	SynchronousStandbys string
	Replicas            int
	Candidates          int // those of them that may be synchronous
	LacksBarrier        bool
	share.Survey
}

func inspect(ctx context.Context, upstream *primary.Upstream) (database, error) {
	conn, err := upstream.Dial(ctx, upstream.Own(), backend.Own)
	if err != nil {
		return database{}, err
	}
	defer conn.Quit()
	db := database{own: upstream.Own(), address: upstream.Primary(), version: conn.Version, standby: upstream.Config().Standby, blind: conn.Blind()}
	if _, err := upstream.Check(ctx, conn); err != nil {
		return db, err
	}
	rows, err := conn.Query(ctx, factsSQL)
	if err != nil {
		return db, fmt.Errorf("read the server's settings: %w", err)
	}
	db.names, _ = conn.Query(ctx, databasesSQL) // eachDatabase reports a failure
	if db.Survey, err = share.TakeSurvey(ctx, conn); err != nil {
		return db, err
	}
	err = json.Unmarshal([]byte(rows[0][0]), &db)
	return db, err
}

func (db database) login() Finding {
	const s subject = "login"
	if major := db.version / 10000; major < catalog.OldestMajor || major > catalog.NewestMajor {
		return s.is(Warning, "%s runs PostgreSQL %s, and pgcarpool is tested on %d to %d", db.address, db.Release, catalog.OldestMajor, catalog.NewestMajor)
	}
	kind := "primary"
	if db.standby {
		kind = "standby"
	}
	return s.is(OK, "role %q reaches database %q on the %s %s, PostgreSQL %s", db.own.User, db.own.Database, kind, db.address, db.Release)
}

const primaryChoice subject = "primary"

// hosts is about the others, once the primary has been chosen as serve would.
func (db database) hosts(upstream *primary.Upstream) Finding {
	const s = primaryChoice
	m := upstream.Memory()
	silent := slices.DeleteFunc(upstream.Hosts(), func(address string) bool { return address == m.Address || m.Others[address].Started != "" })
	switch {
	case db.blind:
		return s.is(Failed, "role %q or the URL sets default_transaction_read_only, which hides a fence, so a switchover would stop the nodes; remove that setting", db.own.User)
	case len(m.Writers()) > 0:
		return s.is(Warning, "another node uses %s, but %s takes writes too; stop that, or rebuild it as a standby", m.Address, strings.Join(m.Writers(), " and "))
	case len(silent) > 0 && !upstream.Config().Fenced:
		return s.is(Warning, "another node uses %s, but %s does not answer, so a restart of the primary or of all nodes will need USE on the console", m.Address, strings.Join(silent, " and "))
	case len(silent) > 0:
		return s.is(Warning, "%s does not answer; by upstream-fenced, it has not replaced %s", strings.Join(silent, " and "), m.Address)
	}
	return s.is(OK, "only %s takes writes, and no standby is ahead of it", m.Address)
}

func (db database) routes(routes []auth.Route) (findings []Finding) {
	for _, route := range routes {
		if db.names != nil && !slices.Contains(slices.Concat(db.names...), route.Database) {
			findings = append(findings, subject("databases").is(Warning, "the name %q leads to database %q, which %s does not have", route.Name, route.Database, db.address))
		}
	}
	return findings
}

func (db database) durability() Finding {
	const s subject = "durability"
	switch {
	case !db.Fsync:
		return s.is(Failed, "fsync is off, so a power loss can take acknowledged rows")
	case db.LacksBarrier:
		return s.is(Warning, "role %q may not write a barrier, so commits that need one will get 08007; grant it PL/pgSQL and pg_logical_emit_message, or lo_create and lo_unlink", db.own.User)
	case !db.FullPageWrites:
		return s.is(Warning, "full_page_writes is off, which is safe only on storage that never tears a page")
	case db.SynchronousCommit == "off":
		return s.is(Warning, "synchronous_commit is off, but every commit through pgcarpool waits for the disk")
	}
	return s.is(OK, "fsync is on, and synchronous_commit is %s", db.SynchronousCommit)
}

func (db database) checkpoints() Finding {
	const s subject = "checkpoints"
	if db.FullPageWrites && db.WALCompression == "off" {
		return s.is(OK, "wal_compression is off; if heavy inserts slow down as each checkpoint begins, try lz4 and a larger max_wal_size")
	}
	return s.is(OK, "wal_compression is %s", db.WALCompression)
}

// memory names huge pages, without which each new backend faults in the buffers again. See journal/tail-of-a-checkpoint.md.
func (db database) memory() Finding {
	const s subject = "memory"
	const worthwhile = 512 // a gigabyte, at the usual size
	switch {
	case db.HugePages == "on":
		return s.is(OK, "the server uses huge pages")
	case db.HugePagesNeeded < worthwhile:
		return s.is(OK, "huge pages would gain this server little")
	}
	return s.is(OK, "huge_pages is %s; for heavy inserts, reserve %d of them by vm.nr_hugepages, and set it to on", db.HugePages, db.HugePagesNeeded)
}

func (db database) failover() Finding {
	const s subject = "failover"
	synchronous := db.SynchronousStandbys != ""
	switch {
	case synchronous && db.SynchronousCommit == "local":
		return s.is(Warning, "synchronous_commit is local, but every commit through pgcarpool waits for the standbys %s", db.SynchronousStandbys)
	case synchronous && db.Candidates < backend.Quorum(db.SynchronousStandbys):
		return s.is(Warning, "too few of the standbys %s are connected, so commits will wait for them", db.SynchronousStandbys)
	case synchronous:
		return s.is(OK, "commits wait for the standbys %s", db.SynchronousStandbys)
	case db.Replicas > 0:
		return s.is(Warning, "no standby is synchronous, so a promoted one may lack acknowledged rows")
	}
	return s.is(OK, "no standby is connected")
}

func (db database) budget(nodes, maxBackends int) Finding {
	const s subject = "connections"
	wanted, allowed := nodes*maxBackends, db.Allowed
	if maxBackends == 0 {
		return db.share(nodes)
	}
	sum := fmt.Sprintf("%d x max-backends %d = %d; %s", nodes, maxBackends, wanted, db.usage())
	switch {
	case wanted > allowed:
		return s.is(Failed, "%s; lower max-backends or raise max_connections", sum)
	case wanted > allowed-db.InUse:
		return s.is(Warning, "%s; that fits only if those move behind pgcarpool", sum)
	}
	return s.is(OK, "%s", sum)
}

func (db database) usage() string {
	text := fmt.Sprintf("the server allows %d, with %d in use", db.Allowed, db.InUse)
	if db.Nodes > 0 {
		text += fmt.Sprintf(" apart from the running nodes (%d, which hold %d)", db.Nodes, db.Held)
	}
	return text
}

// share is budget for nodes that size theirs from the server.
func (db database) share(nodes int) Finding {
	const s subject = "connections"
	each := share.OfEach(db.Connections, nodes)
	sum := fmt.Sprintf("%d x about %d backends; %s", nodes, each, db.usage())
	switch {
	case nodes*each > db.Allowed:
		return s.is(Failed, "%s; run fewer nodes or raise max_connections", sum)
	case nodes*each > db.Allowed-db.InUse:
		return s.is(Warning, "%s; that fits only if those move behind pgcarpool", sum)
	}
	return s.is(OK, "%s", sum)
}
