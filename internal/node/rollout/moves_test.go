//go:build linux && slow

package rollout_test

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAMoveThatARolloutAbortsIsOrderedAgainUnlessItWasPaused(t *testing.T) {
	l := startLocal(t, 2)
	l.run("", l.old, "deploy", "./testdata/latch", "--address", "paused", "--group", "0")
	for _, address := range []string{"paused", "latch"} {
		l.run("", l.old, "call", address, "fill")
		l.run("", l.old, "move", address, "--to", "1", "--rate", "64KiB", "--no-wait")
	}
	l.eventually("both are copying", func() bool {
		moves, _ := l.command(l.old, "moves").Output()
		return strings.Count(string(moves), "copying") == 2
	})
	l.run("", l.old, "pause", "1")
	output, err := l.command(l.next, "rollout").CombinedOutput()
	for _, phrase := range []string{"of paused to group 1 was aborted: it was paused", "of latch to group 1 was aborted: it starts afresh"} {
		if err != nil || !strings.Contains(string(output), phrase) {
			t.Fatalf("want %q: %v\n%s", phrase, err, output)
		}
	}
	l.run("", l.next, "pace", "3", "--rate", "100MiB")
	l.eventually("the service has moved", func() bool {
		where, _ := l.command(l.next, "where", "latch").Output()
		var at struct{ Group int }
		return json.Unmarshal(where, &at) == nil && at.Group == 1
	})
}

func TestAStagedMoveIsStagedAgainAfterARolloutAndCanBeFinished(t *testing.T) {
	l := startLocal(t, 2)
	l.run("", l.old, "call", "latch", "fill")
	l.run("", l.old, "move", "latch", "--to", "1", "--stage")
	group := func(binary string) int {
		where, _ := l.command(binary, "where", "latch", "--json").Output()
		at := struct{ Group int }{-1}
		_ = json.Unmarshal(where, &at)
		return at.Group
	}
	for _, binary := range []string{l.sibling(l.old), l.next} { // with equal formats, and with new ones
		l.run("of latch to group 1 was aborted: it starts afresh", binary, "rollout")
		l.eventually("the copy is staged again", func() bool {
			var listed struct{ Moves []struct{ Ready bool } }
			moves, _ := l.command(binary, "moves", "--active", "--json").Output()
			return json.Unmarshal(moves, &listed) == nil && len(listed.Moves) == 1 && listed.Moves[0].Ready
		})
		if at := group(binary); at != 0 {
			t.Fatalf("a move that was only staged has left the service on group %d", at)
		}
	}
	l.run("", l.next, "move", "latch", "--to", "1")
	if at := group(l.next); at != 1 {
		t.Errorf("the finished move has left the service on group %d", at)
	}
}
