// Checker loads a cluster of pgcarpool nodes amid faults, records every attempt, and checks the record against the tables.
package main

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	program     = flag.String("pgcarpool", "pgcarpool", "the program to test")
	pgBin       = flag.String("pgbin", "/usr/lib/postgresql/15/bin", "folder of PostgreSQL's programs")
	basePort    = flag.Int("port", 15000, "first of 40 ports")
	older       = flag.String("from", "", "an older release, which nodes start with and upgrade from, and now and then go back to")
	ordinary    = flag.Bool("ordinary", false, "give the nodes a role that is no superuser, with the manual's password look-up")
	appliers    = flag.Int("appliers", 0, "percentage of steady clients that ask for remote_apply, and look for each of their rows on the only standby")
	calm        = flag.Duration("calm", 0, "further rest between rounds of faults")
	limits      = flag.Duration("limits", 0, "make this the clients' roles' default for all of the server's timeouts; idle sessions get five times as long")
	roleLimit   = flag.Int("role-limit", -1, "the CONNECTION LIMIT of each of the clients' two roles")
	standbys    = flag.Int("standbys", 1, "1, or 2 of which any one confirms a commit")
	slots       = flag.Bool("slots", false, "give each standby a replication slot")
	commitTimes = flag.Bool("commit-times", true, "turn track_commit_timestamp on; without it nodes judge a crash differently, and no commit's time is checked")
	readers     = flag.Int("readers", 0, "percentage of steady clients that mostly read")
	unlike      = flag.Int("unlike", 0, "percentage of clients with one of many zones, styles, paths and tenants at login")
	lend        = flag.Bool("lend", false, "leave out the code that keeps nodes from lending backends")
	touch       = flag.Bool("touch", false, "give the hot tables a trigger that reads now(), so that their writes go solo")
	surge       = flag.Int("surge", 0, "further clients that log in, and work with no pause, only during faults")
	seed        = flag.Uint64("seed", 1, "chooses the faults and each client's work")
	duration    = flag.Duration("duration", 2*time.Minute, "time after which no new fault begins")
	clients     = flag.Int("clients", 400, "number of clients")
	steady      = flag.Int("steady", 75, "percentage of clients that only insert, in one way; more of them make larger batches")
	wide        = flag.Int("wide", 70, "percentage of clients that send -kinds, and not only the inserts of the first release")
	kinds       = flag.String("kinds", allKinds, "the writes to choose from")
	width       = flag.Int("width", 20, "number of keys that are hot at a time, for those")
	impatient   = flag.Int("impatient", 5, "percentage of steady clients' sessions that have a short statement_timeout or lock_timeout")
	lax         = flag.Int("lax", 10, "percentage of sessions that lower synchronous_commit, or hide warnings")
	twoPhase    = flag.Bool("two-phase", false, "let clients prepare transactions")
	isolation   = flag.Int("isolated", 3, "percentage of steady clients' sessions at REPEATABLE READ")
	listeners   = flag.Int("listeners", 6, "further clients that only listen")
	rivals      = flag.Int("rivals", 0, "further clients that write hot keys straight to the primary, with asynchronous commits")
	upstreams   = flag.Bool("upstreams", false, "add a second cluster for a fifth of the clients, a standby upstream, and the fault side")
	think       = flag.Duration("think", 10*time.Millisecond, "a client's mean pause between actions")
	faults      = flag.String("faults", allFaults, "the faults to choose from; none if empty")
	longest     = flag.Duration("longest", 8*time.Second, "longest pause, hold or absence; at most 40s")
	shortest    = flag.Duration("shortest", 0, "time that is added to each of those; with -longest at most 40s")
	nodeFlags   = flag.String("node-flags", "", "more flags for each node")
	moreLines   = flag.String("settings", "", "more lines for postgresql.conf, divided by semicolons")
	useTLS      = flag.Bool("tls", false, "use TLS to the nodes and from them")
	packets     = flag.Bool("packets", false, "run in a new network namespace and without relays, for "+packetFaults+"; needs root and nft")
	examples    = flag.Int("examples", 2, "examples to print of each kind of violation")
	recordFile  = flag.String("record", "", "file to write the faults and actions to, as lines of JSON")
	strict      = flag.Bool("strict", false, "exit with 1 also for the known bugs that the manual states as limits")
	selfTest    = flag.Bool("self-test", false, "delete, double and alter stored rows before the check")
)

//go:embed schema.sql
var schema string

//go:embed tenants.sql
var tenantSchema string

//go:embed wider.sql
var widerSchema string

// sleepers are further clients, which are idle during the faults.
const sleepers = 12

var site cluster

// try ends a campaign that cannot go on, with status 2.
func try(err error) {
	if err != nil {
		log.Printf("could not run: %v (logs in %s)", err, site.dir)
		site.stop()
		os.Exit(2)
	}
}

func must[T any](value T, err error) T {
	try(err)
	return value
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *packets {
		isolate()
	}
	if *upstreams && *faults == allFaults {
		*faults += ",side,side"
	}
	log.Printf("seed %d, begun at %s", *seed, epoch.Format(time.StampMilli))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { try(fmt.Errorf("%v", <-signals)) }()
	if !run() {
		fmt.Println("promises were broken; logs in", site.dir)
		os.Exit(1)
	}
	os.RemoveAll(site.dir)
}

// run reports whether all promises were kept.
func run() bool {
	defer func() {
		if failure := recover(); failure != nil {
			try(fmt.Errorf("%v\n%s", failure, debug.Stack()))
		}
	}()
	site.start()
	r := play()
	var damaged []string
	if *selfTest {
		damaged = damage(&site, r)
	}
	found := check(r)
	unmatched := maps.Clone(found.kinds)
	maps.Copy(unmatched, found.limits)
	reported := slices.Sorted(maps.Keys(unmatched))
	for _, harm := range damaged { // the start of a kind of report
		at := slices.IndexFunc(reported, func(kind string) bool { return unmatched[kind] > 0 && strings.HasPrefix(kind, harm) })
		if at < 0 {
			try(fmt.Errorf("the checker missed the damage to %s", harm))
		}
		unmatched[reported[at]]--
	}
	if *selfTest {
		fmt.Println("the checker has found all", len(damaged), "kinds of damage")
	}
	site.printUses()
	site.stop()
	if *recordFile != "" {
		lines := json.NewEncoder(must(os.Create(*recordFile)))
		try(lines.Encode(r.Faults))
		for _, a := range r.Actions {
			try(lines.Encode(a))
		}
	}
	return len(found.broken) == 0 && (!*strict || len(found.limits) == 0)
}

// play runs the clients and the faults, and returns when nothing more can commit.
func play() *record {
	in := &injector{cluster: &site, record: &record{Swept: map[int]time.Duration{}}}
	in.recover()
	var stop, quiet atomic.Bool
	var running, listening sync.WaitGroup
	crowd := make([]client, *clients+*listeners+*rivals+sleepers+7+*surge)
	for i := range crowd {
		c := &crowd[i]
		*c = client{number: i, steady: i%100 < *steady, random: rand.New(rand.NewPCG(*seed, uint64(i+1)))}
		if c.random.IntN(100) < *wide {
			c.kinds = strings.Split(*kinds, ",")
		}
		c.upstream = either(*upstreams && c.random.IntN(5) == 0, "side", "")
		c.reader, c.unlike = c.steady && c.random.IntN(100) < *readers, c.random.IntN(100) < *unlike
		c.applier = c.steady && !c.reader && c.upstream == "" && c.random.IntN(100) < *appliers
		switch further := i - *clients; {
		case i >= len(crowd)-*surge:
			c.surger = true
			running.Go(func() { c.run(site.nodes, 0, &stop) })
		case further < 0:
			running.Go(func() { c.run(site.nodes, *think, &stop) })
		case further < *listeners:
			listening.Go(func() { c.listen(&quiet) })
		case further < *listeners+*rivals:
			c.upstream = ""
			running.Go(func() { c.rival(&stop) })
		case further < *listeners+*rivals+sleepers:
			c.sleeper, c.steady, c.reader, c.applier = true, false, false, false
			running.Go(func() { c.run(site.nodes, *think, &stop) })
		case further == *listeners+*rivals+sleepers:
			c.upstream = "http"
			running.Go(func() { c.probe(&stop) })
		case *upstreams:
			c.upstream = "reads"
			running.Go(func() { c.readStandby(&stop) })
		}
	}
	peaks := make([]int, len(site.nodes))
	for i, n := range site.nodes {
		running.Go(func() { peaks[i] = n.peak(&stop) })
		running.Go(func() { n.count(&stop) })
	}
	in.run(rand.New(rand.NewPCG(*seed, 0)), now()+*duration)
	stop.Store(true)
	running.Wait()
	time.Sleep(2 * time.Second) // a node that still holds a refused row gets the time to send it
	in.sweep("0s")
	quiet.Store(true)
	listening.Wait()
	for i, n := range site.nodes {
		if _, rest, limited := strings.Cut(*nodeFlags, "--max-backends "); limited && !*upstreams && !*packets {
			over := peaks[i] > number(strings.Fields(rest)[0])
			in.record.Faults = append(in.record.Faults, &fault{Name: "count", Node: i, Detail: fmt.Sprint(peaks[i], " backends"), Judged: "P79", Failed: either(over, "P79", "")})
		}
		text := must(os.ReadFile(n.log.Name()))
		if bytes.Contains(text, []byte("goroutine ")) {
			in.record.Faults = append(in.record.Faults, &fault{Name: "panic", Node: i, Detail: "its log has a stack trace", Failed: "P109"})
		}
		if text = append(text, n.metrics()...); tokenPattern.Match(text) || bytes.Contains(text, []byte("far too long")) {
			in.record.Faults = append(in.record.Faults, &fault{Name: "panic", Node: i, Detail: "its log or metrics have a row's value", Failed: "P108"})
		}
	}
	for _, c := range crowd {
		in.record.Actions = append(in.record.Actions, c.actions...)
	}
	return in.record
}
