//go:build linux && slow

package rollout_test

import (
	"bufio"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
)

// S2133.
func TestARolloutGoesOnThoughNobodyReadsItsNotes(t *testing.T) {
	l := startLocal(t, 1)
	reader, writer, err := os.Pipe()
	l.must(err)
	defer writer.Close()
	l.must(reader.Close())
	rollout := l.command(l.next, "rollout")
	rollout.Stderr = writer
	l.must(rollout.Run())
	l.allRun(l.next)
}

// S2133.
func TestARolloutWhoseTerminalHangsUpIsWithdrawn(t *testing.T) {
	l := startLocal(t, 2)
	l.run("", l.old, "call", "latch", "fill")
	l.run("", l.old, "move", "latch", "--to", "1", "--rate", "64KiB", "--no-wait")
	l.eventually("it is copying", func() bool {
		moves, _ := l.command(l.old, "moves").Output()
		return strings.Contains(string(moves), "copying")
	})
	l.run("", l.old, "pause", "1")
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP) // or the command would inherit a nohup of this test's
	defer signal.Stop(hangUps)

	rollout := l.command(l.next, "rollout")
	notes := must(rollout.StderrPipe())
	l.must(rollout.Start())
	for lines := bufio.NewScanner(notes); lines.Scan() && !strings.Contains(lines.Text(), "Moves under way"); {
	}
	l.must(rollout.Process.Signal(syscall.SIGHUP))
	said := must(io.ReadAll(notes))
	if err := rollout.Wait(); !strings.Contains(string(said), "the grid keeps its program") {
		t.Fatalf("the command has ended with %v:\n%s", err, said)
	}
	l.run("No rollout is being prepared", l.next, "rollout", "--withdraw")
}

// P2132.
func TestCancelDoesNotSucceedForAMoveThatARolloutHasOrderedAgain(t *testing.T) {
	l := startLocal(t, 2)
	l.run("", l.old, "move", "latch", "--to", "1", "--stage")
	l.run("it starts afresh, as order 2", l.next, "rollout")
	l.fails("a rollout has aborted it", l.next, "cancel", "1")
	l.fails("a rollout has aborted it", l.next, "cancel", "--order", "1")
	for range 2 {
		l.run("cancelled by", l.next, "cancel", "--order", "2")
	}
}
