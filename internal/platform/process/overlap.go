package process

import "golang.org/x/sync/errgroup"

// waitsAtOnce bounds the threads of one Overlap. Flushes that overlap share a file system's commit.
const waitsAtOnce = 32

// Overlap serves world.Overlap.
func (*World) Overlap(n int, wait func(i int)) {
	var all errgroup.Group
	all.SetLimit(waitsAtOnce)
	for i := range n {
		all.Go(func() error {
			GiveTurn() // sending a file on its way takes the kernel's time
			wait(i)
			return nil
		})
	}
	_ = all.Wait()
}
