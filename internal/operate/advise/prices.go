package advise

// Prices are all the constants of the estimate. Times are microseconds of the server's CPU.
// To measure them again, see "carpoolbench advice --help". journal/advice.md has the runs.
type Prices struct {
	// The statistics' mean time includes waits for locks, disks and cores. So a statement's own work is put together from
	// what no wait inflates, and the mean only bounds it.
	Quickest float64 // times its quickest execution
	Block    float64 // for each page that it touches
	Record   float64 // for each record of WAL

	// What the statistics leave out of a direct connection's cost.
	Call      float64
	Commit    float64 // that has written
	Plan      float64 // to parse and plan a statement
	PlanToken float64 // and for each of its tokens

	// What passing through adds.
	Slowing float64 // as a share of a statement's own work, since each backend serves many clients
	Check   float64 // to each transaction
	Code    float64 // to a statement that runs a function or trigger
	Local   float64 // to one that takes a role or makes a local setting
	Sweep   float64 // to one that leaves state in its session
	Login   float64 // to a call whose pool has no backend, since there are more pools than backends

	// What a merged statement costs in place of a direct one.
	BulkRow, BulkWork float64 // in a shared statement, and the share of its own work that remains
	OwnRow, OwnWork   float64 // in a statement of its own
	CodeWork          float64 // the share that remains if it runs a function or trigger
	Read, ReadWork    float64 // in a convoy
	Shape             float64 // for each table in a batch
	Flush             float64 // for each batch
	Queueing          float64 // how many times as long a call that passes through keeps its client from joining a batch
}

// Measured are the prices on virtual AMD EPYC cores, with PostgreSQL 18.
var Measured = Prices{
	Quickest: 1.5, Block: 2.4, Record: 2.6,
	Call: 51, Commit: 100, Plan: 58, PlanToken: 0.32,
	Slowing: 0.17, Check: 120, Code: 95, Local: 110, Sweep: 270, Login: 680,
	BulkRow: 3.7, BulkWork: 0.58, OwnRow: 12, OwnWork: 0.33, CodeWork: 0.58, Read: 7.7, ReadWork: 0.6,
	Shape: 90, Flush: 350, Queueing: 5.8,
}

// The range is widened by these factors, for all that the prices miss. Too high a promise does more harm than too low a one.
const (
	marginBelow = 1.6
	marginAbove = 1.5
)

const (
	batchShare  = 0.2 // of the clients, whose rows a batch has if all calls are of one pool and merge
	ownBudget   = 100 // the most backends that a node takes by itself
	crowd       = 32  // clients at a read, from which nearly all reads merge: twice convoy-from
	manyClients = 600 // what the verdict assumes
)
