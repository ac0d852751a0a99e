package blackbox

import (
	"cmp"
	"os"
	"path/filepath"
	"syscall"

	"meridian/internal/node/localgrid/gridtest"
)

// A program, as the first argument of a command, is run in place of the one that is checked.
type program string

// rollOut puts the grid on a build with the same formats, which must fail no call. Then it goes on to the successor while
// replicas fail, and the first command is killed.
func rollOut(t *target) {
	sibling, successor := filepath.Join(t.Dir, "sibling"), t.Successor
	err := writeSibling(t.Binary, sibling)
	if err == nil && successor == "" {
		successor, err = gridtest.BuildSuccessor(t.Dir)
	}
	if !t.aimed(err == nil, "%v", err) {
		return
	}
	defer t.finishStaged() // a rollout stages moves again, under numbers that no operator knows
	t.struck = t.now()
	if !t.rolledOut {
		end := t.callOnce()
		_, err = t.meridian(program(sibling), "rollout")
		end()
		t.holds(err == nil, Commands, "with no fault, a rollout failed: %v", err)
	}
	t.rolledOut = true
	kill := t.now() + upTo(t.rng, t.now()-t.struck)
	t.amid(minorFaults, func() bool {
		if kill != 0 {
			t.interrupt(func() bool { return t.now() > kill }, program(successor), "rollout", "--majority")
		}
		kill = 0
		_, ok := t.insistOn(program(successor), "rollout", "--majority")
		return ok && sleep(t.alive, spell)
	})
	t.insistOn(program(successor), "rollout")
}

// writeSibling writes a program that differs from another only in its hash.
func writeSibling(from, to string) error {
	code, err := os.ReadFile(from)
	syscall.ForkLock.RLock() // or a child could hold it open, and it couldn't be run
	defer syscall.ForkLock.RUnlock()
	return cmp.Or(err, os.WriteFile(to, append(code, 0), 0o700))
}
