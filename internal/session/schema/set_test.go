package schema

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"testing"
)

func TestDatabasesWithoutClientsAreForgotten(t *testing.T) {
	var set Set
	used := set.Join("used")
	for i := range 10 * fewUnused {
		set.Join(fmt.Sprint("dropped ", i))
		set.Leave(fmt.Sprint("dropped ", i))
	}
	if kept := set.Join("used") == used; !kept || len(set.named) > 1+fewUnused {
		t.Errorf("%d databases are remembered; the one in use: %v", len(set.named), kept)
	}
}

// A node without a memory limit has too many definitions for a quick test with a server.
func TestDefinitionsAreBoundedWithoutAMemoryLimit(t *testing.T) {
	const bound, mostOfOne = 1 << 20, 200_000
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	random, sizes, emptied := rand.New(rand.NewPCG(1, 2)), map[*Database]int{}, 0
	all := make([]*Database, 40)
	for i := range all {
		all[i] = new(Database)
	}
	sum := func() (n int) {
		for _, size := range sizes {
			n += size
		}
		return n
	}
	for range 2000 {
		reader := all[random.IntN(len(all))]
		sizes[reader] = min(sizes[reader]+random.IntN(mostOfOne/4), mostOfOne)
		for _, d := range excessive(all, func(d *Database) int { return sizes[d] }, reader) {
			if d == reader || sum() <= bound {
				t.Fatalf("a catalog is emptied at %d definitions; it has just been read: %v", sum(), d == reader)
			}
			sizes[d], emptied = 0, emptied+1
		}
		if sum() > bound {
			t.Fatalf("%d definitions are kept", sum())
		}
	}
	if emptied == 0 {
		t.Error("the bound was never reached")
	}
}
