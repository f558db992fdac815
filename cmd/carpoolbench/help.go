package main

import _ "embed"

// The long texts of the commands' --help.
var (
	//go:embed help/run.txt
	runHelp string
	//go:embed help/seeds.txt
	seedsHelp string
	//go:embed help/suite.txt
	suiteHelp string
	//go:embed help/workers.txt
	workersHelp string
	//go:embed help/pgbench.txt
	pgbenchHelp string
	//go:embed help/apps.txt
	appsHelp string
	//go:embed help/tenancy.txt
	tenancyHelp string
	//go:embed help/fleet.txt
	fleetHelp string
)

func (*runCmd) Help() string     { return runHelp }
func (*seedsCmd) Help() string   { return seedsHelp }
func (*suiteCmd) Help() string   { return suiteHelp }
func (*workersCmd) Help() string { return workersHelp }
func (*pgbenchCmd) Help() string { return pgbenchHelp }
func (*appsCmd) Help() string    { return appsHelp }
func (*tenancyCmd) Help() string { return tenancyHelp }
func (*fleetCmd) Help() string   { return fleetHelp }
