package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const packetFaults = "drop,lossy,drop-clients"

var (
	isolated  bool // firewall rules touch nothing but this campaign
	ruleTable atomic.Int32
)

// isolate starts the program again in a network namespace of its own, and returns only there.
func isolate() {
	const outer = "CAMPAIGN_OUTER_NETWORK"
	own := must(os.Readlink("/proc/self/ns/net"))
	if isolated = os.Getenv(outer) != "" && os.Getenv(outer) != own; isolated {
		try(exec.Command("ip", "link", "set", "lo", "mtu", "9000", "up").Run())
		return
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr, command.Env = os.Stdout, os.Stderr, append(os.Environ(), outer+"="+own)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	try(command.Start())
	_ = command.Wait()
	os.Exit(command.ProcessState.ExitCode())
}

// serverAddress is where one node finds both servers, so that rules can tell the nodes' packets apart.
func serverAddress(node int) string { return fmt.Sprint("127.0.0.", 11+node) }

// drop discards matching packets on arrival, so that their sender is told nothing, until undo is called.
func drop(matches ...string) (undo func()) {
	if !isolated {
		try(errors.New("dropping packets needs -packets"))
	}
	table := fmt.Sprint("table ip campaign", ruleTable.Add(1))
	try(exec.Command("nft", table+" { chain in { type filter hook input priority 0; "+strings.Join(matches, " drop; ")+" drop; }; }").Run())
	return func() { try(exec.Command("nft", "delete "+table).Run()) }
}

func (in *injector) dropPackets(f *fault, random *rand.Rand, span time.Duration) {
	both := []string{"ip daddr " + serverAddress(f.Node), "ip saddr " + serverAddress(f.Node)}
	if port := in.nodes[f.Node].port; f.Name == "drop-clients" {
		both, span = []string{fmt.Sprint("tcp dport ", port), fmt.Sprint("tcp sport ", port)}, span/4
	}
	matches := pick(random, both, both, both[:1], both[1:])
	for i := range matches {
		matches[i] += either(f.Name == "lossy", " numgen random mod 10 == 0", "")
	}
	f.Detail = fmt.Sprint(matches, " ", span)
	defer drop(matches...)()
	time.Sleep(span)
}
