package admission

import (
	"testing"
	"time"
)

func TestGreedyHoldersShareAPoolAndLeaveRoomForAModestOne(t *testing.T) {
	const size, piece = 1 << 20, 100
	for _, greedy := range []int{1, 6, 100} {
		p, held := Pool{Size: size, Reserve: piece}, make([]int, greedy)
		for grew := true; grew; {
			grew = false
			for i := range held {
				if p.Admits(held[i], piece) {
					held[i], p.Used, grew = held[i]+piece, p.Used+piece, true
				}
			}
		}
		share := size / (greedy + freeShare)
		for _, h := range held {
			if h < share-2*piece || h > share+2*piece {
				t.Errorf("one of %d holders has %d, want about %d", greedy, h, share)
			}
		}
		if !p.Admits(share/2, size) {
			t.Errorf("beside %d greedy holders, one with half of their share is refused", greedy)
		}
	}
}

func TestHoldersThatComeInTurnLeaveTheLastItsEqualPart(t *testing.T) {
	const size, piece = 1 << 24, 100
	for _, holders := range []int{100, 2000} {
		p, held := Pool{Size: size, Holders: holders}, 0
		for range holders {
			for held = 0; p.Admits(held, piece); held += piece {
				p.Used += piece
			}
		}
		if held < size/holders-piece || p.Used > 2*size {
			t.Errorf("the last of %d holders has %d, and all have %d of %d", holders, held, p.Used, size)
		}
	}
}

func TestHoldersThatAreAddedOneByOneCannotOverdrawAPoolWithoutEnd(t *testing.T) {
	const size, piece = 1 << 24, 100
	p := Pool{Size: size}
	for p.Holders = 1; p.Holders < 30_000; p.Holders++ {
		for held := 0; p.Admits(held, piece); held += piece {
			p.Used += piece
		}
	}
	if p.Used > 3*size+piece {
		t.Errorf("they have %d of %d", p.Used, size)
	}
}

func TestAReserveOutlastsThePool(t *testing.T) {
	p := Pool{Size: 100, Reserve: 10, Used: 200}
	if !p.Admits(4, 6) || p.Admits(4, 7) {
		t.Error("a holder should get exactly its reserve from a pool that is overdrawn")
	}
}

func TestAQueueFollowsTheRateAtWhichItIsServed(t *testing.T) {
	var q Queue
	now := time.Minute
	if q.Begin(now); q.Wait(now+time.Millisecond, 1_000_000) > fastestGrowth*time.Millisecond {
		t.Error("a burst that has not had its turn yet is taken for a long wait")
	}
	flooded := q
	for range 5 {
		flooded.Serve(now)
	}
	if wait := flooded.Wait(now+60*time.Millisecond, 50); wait != 500*time.Millisecond {
		t.Errorf("60 ms into a flood, behind 50 items of 10 ms each, the wait is %v", wait)
	}
	for _, each := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 100 * time.Microsecond} {
		for end := now + 5*time.Second; now < end; now += each {
			q.Serve(now)
		}
		if wait := q.Wait(now, 100); wait < 90*each || wait > 110*each {
			t.Errorf("behind 100 items of %v each, the wait is %v", each, wait)
		}
	}
}
