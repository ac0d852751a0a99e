package roles

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

// A table is a group of seven whose leader is replica 0, and whose followers do as they are told.
type table struct {
	*testing.T
	Dealer
	now time.Duration
	in  Inputs
}

func newTable(t *testing.T, runners int) *table {
	g := &table{T: t, Dealer: Dealer{Replicas: 7, Runners: runners, Limits: &limits.Default().CatchUp}, in: Inputs{Busy: true}}
	for i := 1; i < 7; i++ {
		g.in.Followers = append(g.in.Followers, Follower{Index: i})
	}
	return g
}

// after deals for some time. It wants each runner's index, and each keeper's with that of its upstream.
func (g *table) after(lasts time.Duration, want string) {
	g.Helper()
	var got []string
	for end := g.now + lasts; g.now <= end; {
		g.now, got = g.now+50*time.Millisecond, nil
		for rank, role := range g.Deal(g.now, g.in) {
			f := &g.in.Followers[rank]
			if f.Keeps = role.Keeps; role.Keeps {
				got = append(got, fmt.Sprint(f.Index, "<", role.Upstream))
			} else {
				got = append(got, fmt.Sprint(f.Index))
			}
		}
	}
	if strings.Join(got, " ") != want {
		g.Fatalf("at %v the roles are %v, not %s", g.now, got, want)
	}
}

const three, four, five, all = "1 2 3<2 4<3 5<4 6<5", "1 2 3 4<3 5<4 6<5", "1 2 3 4 5<4 6<5", "1 2 3 4 5 6"

func TestEachReasonForMoreRunnersHoldsForAWhile(t *testing.T) {
	g := newTable(t, 3)
	for _, c := range []struct {
		reason *bool
		want   string
	}{{&g.in.Stalled, four}, {&g.in.Settling, four}, {&g.in.Copying, five}, {&g.in.Troubled, all}} {
		g.after(0, three)
		*c.reason = true
		g.after(0, c.want)
		*c.reason = false
		g.after(time.Second, c.want)
		g.after(time.Second, three)
	}
	g.in.Busy = false
	g.after(time.Second, three)
	g.after(time.Second, all)
}

func TestTheFirstKeeperTakesALostRunnersPlaceUntilThatIsLevel(t *testing.T) {
	g := newTable(t, 3)
	g.after(0, three)
	lost := g.in.Followers[0]
	g.in.Followers = g.in.Followers[1:]
	g.after(0, "2 3 4<3 5<4 6<5")
	g.after(5*time.Second, "2 3 4<3 5<4 6<5")
	lost.Lag = time.Second
	g.in.Followers = append([]Follower{lost}, g.in.Followers...)
	g.after(time.Second, four)
	g.in.Followers[0].Lag, g.in.Moving = 0, true
	g.after(0, four)
	g.in.Moving = false
	g.after(0, three)
}

func TestOnlyOneRunnerIsAddedForThoseThatStayBehind(t *testing.T) {
	g := newTable(t, 3)
	g.after(0, three)
	for i := range g.in.Followers {
		g.in.Followers[i].Lag = time.Second
	}
	g.after(time.Second, three)
	g.after(time.Minute, four)
}

func TestANewLeaderLeavesTheKeepersThatItFinds(t *testing.T) {
	g := newTable(t, 3)
	g.in.Busy = false
	for i := 2; i < 6; i++ {
		g.in.Followers[i].Keeps = true
	}
	g.after(time.Second, three)
	g.after(2*time.Second, all)
}

func TestAKeeperCountsOnlyUpToAnArrival(t *testing.T) {
	g := newTable(t, 3)
	g.in.Applied = 10
	g.after(0, three)
	g.in.Applied, g.in.Copying = 20, true
	g.after(0, five)
	if early, late := g.Counted(5), g.Counted(15); early != 5 || late != 10 {
		t.Errorf("keepers at 5 and 15 count as %d and %d", early, late)
	}
}

func TestAKeeperRunsWithoutItsLeaderOrItsDeltas(t *testing.T) {
	l := Lease{Limits: &limits.Default().CatchUp}
	if l.Grant(0, Role{Keeps: true}); !l.Keeps(time.Second, true) || l.Keeps(2*time.Second, true) {
		t.Error("a role doesn't last for its term")
	}
	for second, want := range []bool{3: true, 4: true, 5: false, 6: false, 7: false, 8: true} {
		now := time.Duration(second) * time.Second
		if l.Grant(now, Role{Keeps: true}); second >= 3 && l.Keeps(now, second <= 5) != want {
			t.Errorf("after %v with no delta, keeping is not %t", now, want)
		}
	}
}
