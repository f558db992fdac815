// Package merging checks that a merged insert gives exactly the result of
// running alone, with PostgreSQL as the oracle.
//
// Several clients send their inserts through the proxy while the tables are
// locked, so that the rows gather in one batch. The tables are then put back,
// and the same messages are sent directly, one client at a time. The proxy is
// right if some order of the clients gives the same replies, in every field,
// and the same tables. Only sequence values, random UUIDs and the current time
// may differ, and a returned ID or UUID must still name the same stored row.
//
// The cases are in testdata; casefile_test.go describes their notation.
// TestGenerated makes up more from a seed:
//
//	go test -count=1 ./test/merging -run Generated -seed 1000 -schemas 5000
package merging
