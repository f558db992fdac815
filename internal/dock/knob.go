package dock

import (
	"os"
	"strconv"
)

func knob(name string, d int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return d
}

var Nap, Shift, Streak, Company = knob("NAP", 0), knob("SHIFT", 32), knob("STREAK", 2), knob("COMPANY", 16)
var Timer = knob("TIMER", 1)
var Nest, Own = knob("NEST", 0), knob("OWN", 32)
