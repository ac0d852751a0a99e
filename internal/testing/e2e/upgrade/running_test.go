//go:build slow

package upgrade

import (
	"flag"
	"fmt"
	"testing"

	"meridian/internal/protocol/grid"
)

var (
	// Gains a kill of every group's leader at each single step, in a rollout of its own. It is off because that takes
	// 18 more grids. Turn it on where nothing else runs, as .ci/run does. See journal/checking-upgrades.md.
	everyStep = flag.Bool("every-step", false, "also kill all leaders at each step, in a rollout of its own")
	// Gains a check of the longest wait, which is otherwise only logged. It is off because it needs a machine that runs
	// nothing else. Turn it on there, as .ci/run does. See journal/checking-upgrades.md.
	longest = flag.Duration("longest", 0, "fail if a call waits longer")
)

// steps are what a node of the last release logs as it goes through a rollout.
var steps = []string{"staged", "rehearsed", "ordered", "switching", "marked", "exec", "started", "opened"}

var groups = []grid.GroupID{0, 1, grid.Registry}

func TestARunningGridIsUpgradedAndThenCooled(t *testing.T) {
	upgradeUnderLoad(t, false, nil)
}

func TestLeadersAreKilledAtEveryStep(t *testing.T) {
	if !*everyStep {
		t.Skip("this needs -every-step")
	}
	for _, step := range steps {
		for fate, restart := range map[string]bool{"restarted": true, "lost": false} {
			t.Run(step+"/"+fate, func(t *testing.T) {
				t.Parallel()
				var kills []kill
				for _, group := range groups {
					kills = append(kills, kill{group: group, step: step, leader: true})
				}
				upgradeUnderLoad(t, restart, kills)
			})
		}
	}
}

func oneAtEachStep() (kills []kill) {
	for i, step := range steps {
		kills = append(kills, kill{group: groups[i%len(groups)], step: step})
	}
	return kills
}

// hot is how many ledgers get most of the calls.
const hot = 4

// upgradeUnderLoad begins with the last release's grid of sevens.
func upgradeUnderLoad(t *testing.T, restart bool, kills []kill) {
	startLastRelease(t, "--groups 2 --replicas 7 --gateways 2").deployLedgers(2, 2*hot).upgradeUnderLoad(restart, kills)
}

// upgradeUnderLoad upgrades a grid while it serves, and then has its hot group give away the busiest services.
// Each ledger owes replies meanwhile, which it has put off with a plain Defer.
func (l *ledgers) upgradeUnderLoad(restart bool, kills []kill) {
	g, t := l.oldGrid, l.T
	stop := l.startCallers("-plain", fmt.Sprint("-hot=", hot))
	d := l.runUpDebts(5)

	endKills := g.killAtSteps(kills, restart)
	g.rollOut()
	revive := endKills()
	l.awaitProgress()

	g.run(g.present, "move --from 0 --busiest %d --to 1", hot)
	for _, address := range l.addresses[:hot] {
		if group := g.where(address).Group; group != 1 {
			t.Errorf("%s, one of the busiest, is on group %d", address, group)
		}
	}
	l.collectReplies(d)
	l.awaitAlarms(d)
	revive()
	g.awaitPresentBuild()
	if wait := stop(); *longest > 0 && wait > *longest {
		t.Errorf("a call has waited %v", wait)
	}
	l.audit()
}
