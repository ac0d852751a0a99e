// Oneseed plays one seed, and prints what it finds wrong. It is built for each mutant, which takes less time than all of meridian would.
package main

import (
	"context"
	"flag"
	"fmt"
	"runtime/debug"

	"meridian/internal/testing/sim"
)

func main() {
	seed, wide := flag.Uint64("seed", 1, "the seed"), flag.Bool("wide", false, "play it as a wide one")
	flag.Parse()
	debug.SetGCPercent(400) // as in meridian sim
	if r := (sim.Sweep{Wide: *wide}).RunSeed(context.Background(), *seed, nil); r.Err != nil {
		fmt.Println(r.Err)
	}
}
