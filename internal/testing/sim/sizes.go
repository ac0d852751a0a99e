package sim

import (
	"math/rand/v2"
	"time"

	"meridian/internal/protocol/grid"
)

// FirstMixedSeed is the first of the seeds, of every kind, in which groups differ in size. Those below it stay the runs that they were.
const FirstMixedSeed = 1_000_000_000

// mixSizes gives no two groups in a row the same size.
func (s *simulation) mixSizes() {
	if s.seed >= FirstMixedSeed && s.setup.sizes == nil {
		r := rand.New(rand.NewPCG(s.seed, 0))
		s.setup.sizes = pick(r, []int{3, 5}, []int{5, 3}, []int{3, 7}, []int{7, 3, 5}, []int{5, 3, 4})
	}
}

func (s *setup) sizeOf(id grid.GroupID) int {
	if s.sizes == nil || id == grid.Registry {
		return s.replicas
	}
	return s.sizes[int(id)%len(s.sizes)]
}

// knownSizes is for a node that starts now. Where sizes differ, it may take the other groups for smaller ones at first, as a real node does with a new group.
func (s *simulation) knownSizes() grid.Sizes {
	if s.setup.sizes == nil || s.Chance(0.5) {
		return s.setup.sizeOf
	}
	known, until := 1+s.Rand.IntN(3), s.Now()+s.Between(time.Millisecond, time.Second)
	return func(id grid.GroupID) int {
		if s.Now() < until && id != grid.Registry {
			return min(known, s.setup.sizeOf(id))
		}
		return s.setup.sizeOf(id)
	}
}
