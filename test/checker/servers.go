package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// failOver promotes the standby. With -packets the primary may go silent first, as a machine does that loses power.
func (in *injector) failOver(f *fault, random *rand.Rand, span time.Duration) {
	old := in.primary.Load()
	in.awaitStandby()
	rows, _ := in.sql("SELECT FROM pg_stat_replication HAVING max(backend_start) < now() - interval '5s'")
	f.Settled = len(rows) > 0
	if *packets && random.IntN(2) == 0 {
		port := *basePort + int(old)
		defer drop(fmt.Sprintf("ip daddr != 127.0.0.1 tcp dport %d", port), fmt.Sprintf("ip saddr != 127.0.0.1 tcp sport %d", port))()
		defer time.Sleep(span)
		f.Detail = "silent for " + span.String()
	}
	try(in.control(old, "stop", "-m", "immediate"))
	in.promote()
}

// promote makes the standby with the most log the primary, and has any other follow it. The old primary is down.
func (in *injector) promote() {
	best, most := int32(-1), -1
	for _, server := range in.standbys() {
		reached := 0
		until(func() bool { // until it has replayed all that it has
			rows, _ := query(serverURL(server), `SELECT pg_last_wal_replay_lsn() - '0/0' FROM pg_stat_activity WHERE backend_type = 'startup'
				AND wait_event = 'RecoveryRetrieveRetryInterval'`)
			if len(rows) > 0 {
				reached = number(string(rows[0][0]))
			}
			return len(rows) > 0 || *standbys == 1
		})
		if reached > most {
			best, most = server, reached
		}
	}
	old := in.primary.Load()
	try(in.control(best, "promote"))
	in.primary.Store(best)
	for _, server := range in.standbys() {
		if server != old {
			in.follow(server)
			try(in.control(server, "reload"))
		}
	}
}

// bringBack starts the old primary as it was, but without waiting for a standby, and then leaves it the only server for a while.
// Whatever a node stores there is lost, even if it has just started (P208).
func (in *injector) bringBack(old int32, span time.Duration) {
	time.Sleep(span / 2)
	present := in.primary.Load()
	try(in.control(old, "start", "-l", in.data(old)+".log", "-o", fmt.Sprint("-c synchronous_standby_names= -p ", *basePort+int(old))))
	try(in.control(present, "stop", "-m", "immediate"))
	time.Sleep(time.Second + span/4)
	in.startServer(present)
	time.Sleep(time.Second)
	try(in.control(old, "stop", "-m", "immediate"))
}

// restoreStandby replaces the standby with a copy that lacks the rows of the last moments.
func (in *injector) restoreStandby(standby int32, span time.Duration) {
	copied := in.dir + "/copy"
	try(in.program("pg_basebackup", "-d", in.url(), "-N", "-R", "-c", "fast", "-D", copied))
	time.Sleep(time.Second + span)
	try(in.control(standby, "stop", "-m", "immediate"))
	try(os.RemoveAll(in.data(standby)))
	try(os.Rename(copied, in.data(standby)))
	in.follow(standby)
	in.startServer(standby)
	until(func() bool { // it may be promoted only once it has them again
		_, err := in.sql("SET synchronous_commit = on", "SELECT pg_logical_emit_message(true, 'campaign', '')")
		return err == nil
	})
}

// stall stops all of a server's processes for a while. Its kernel still answers.
func (in *injector) stall(server int32, span time.Duration) {
	postmaster, _, _ := strings.Cut(string(must(os.ReadFile(in.data(server)+"/postmaster.pid"))), "\n")
	stop := func(pid string) func() {
		kill(must(strconv.Atoi(pid)), syscall.SIGSTOP)
		return func() { kill(must(strconv.Atoi(pid)), syscall.SIGCONT) }
	}
	defer stop(postmaster)()
	children, _ := exec.Command("ps", "-o", "pid=", "--ppid", postmaster).Output()
	for child := range strings.FieldsSeq(string(children)) {
		defer stop(child)()
	}
	time.Sleep(span)
}
