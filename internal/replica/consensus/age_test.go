package consensus

import (
	"testing"

	"meridian/internal/protocol/grid"
)

// S1620 and S1621. Each quorum is compared with the same one in which no replica knows its log's age.
func TestKnowingThatADiskIsOldStopsNoGroupThatIsSureToBeSafe(t *testing.T) {
	for _, replicas := range []int{1, 3, 5, 7} {
		minority := replicas - grid.Majority(replicas)
		var grow func(n [classes]int, from class, size int, knowing, blind quorum)
		grow = func(n [classes]int, from class, size int, knowing, blind quorum) {
			for oldDisks := range minority + 1 {
				for _, waited := range []bool{false, true} {
					old, up := n[rewound]+n[astray], n[counted]+n[rebuilding]
					empty, elsewhere := n[blank]+n[blankAstray], n[astray]+n[blankAstray]
					promised := up > minority || waited && up+n[vouched] > minority ||
						size == replicas && (old+empty <= minority || elsewhere == 0 && empty <= minority && old+empty < replicas) ||
						size < replicas && old <= oldDisks
					got, without := knowing.enough(replicas, oldDisks, waited), blind.enough(replicas, oldDisks, waited)
					if got != without && (got || promised) || size == replicas && got != promised {
						t.Fatalf("%+v of %d, with %d old disks allowed, waited: %v, is enough: %v", knowing, replicas, oldDisks, waited, got)
					}
				}
			}
			for c := from; c < classes && size < replicas; c++ {
				n, knowing, blind, s := n, knowing, blind, standings[c]
				n[c]++
				knowing.add(s)
				s.age = ageUnknown
				blind.add(s)
				grow(n, c, size+1, knowing, blind)
			}
		}
		grow([classes]int{}, 0, 0, quorum{}, quorum{})
	}
}

// L1700 and L1860.
func TestAGroupWaitsForALateMountBesideADiskThatIsKnownToBeOld(t *testing.T) {
	for _, late := range []class{astray, blankAstray} {
		var q quorum
		for _, c := range []class{restarted, rewound, late} {
			q.add(standings[c])
		}
		if q.enough(3, 1, true) {
			t.Errorf("it serves with a log that is %s, though only the disk that isn't mounted may have the last calls", classNames[late])
		}
	}
}
