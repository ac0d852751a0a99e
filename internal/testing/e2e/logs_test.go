package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
)

// newAuthor has a grid of two groups, with the service chatty on group 0.
func newAuthor(t *testing.T) user {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "chatty"), os.DirFS("testdata/chatty")))
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy ./chatty --address chatty --group 0")
	return u
}

// killLeader returns the name of the node.
func (u user) killLeader(group int) (node string) {
	u.waitUntil("the group has a leader", func() bool {
		for _, g := range decoded[struct {
			Groups []struct {
				Name   string
				Leader *int
			}
		}](u, "status").Groups {
			if g.Name == fmt.Sprint(group) && g.Leader != nil {
				node = fmt.Sprintf("%d/%d", group, *g.Leader)
			}
		}
		return node != ""
	})
	u.fault("kill", node)
	return node
}

func TestAnAuthorSeesHowAServiceFailsAndWhatItHolds(t *testing.T) {
	t.Parallel()
	u := newAuthor(t)
	u.step("the log has every kind of failure, as plain text", func(u user) {
		u.fails("call chatty typo", "unknown method")
		u.prints("logs chatty", "")
		u.fails("call chatty panic", "trap: panic: the real cause")
		u.fails("call chatty fatal", "giving up")
		u.fails("call chatty spin", "out of fuel")
		for _, call := range []string{"markup", "send chatty", "arm refuse", "arm crash", "ask say"} {
			u.run("call chatty %s", call)
		}
		u.shows("logs chatty", "a private note", "call panic: main.explode()", "call spin: failed: out of fuel", "call spin:   in main.spin",
			`\x1b[2J\r\u009b\u202e\xff<img src=x> é`, "send to chatty: rejected: unknown method refnud", "timer refuse: failed: the handler returned: not today",
			`timer crash: failed: trap: panic: \x1b[31mred`, "outcome heard: failed: the handler returned: not listening")
		u.Log(u.run("logs chatty"))
	})
	u.step("inspect lists all that it has, also after a move and a leader's death", func(u user) {
		for _, call := range []string{"fill a/", "fill b/", "fill c/", "ask wait", "ask wait"} {
			u.run("call chatty %s", call)
		}
		u.run("move chatty --to 1")
		u.killLeader(1)
		u.shows("inspect chatty --limit 1", "on group 1", "750 keys", `"a/000"  "\x1bvvv`, "(100 B)", "1 timer", "has failed", "2 open calls", `"heard"`, `"why"`,
			"2 deferred replies", `"give up"`, "calls --from", "replies --from")
		u.Log(u.run("inspect chatty --limit 2"))
		var got, want []string
		for i := range 250 {
			want = append(want, fmt.Sprintf("%x", fmt.Sprintf("b/%03d", i)))
		}
		for from := ""; from != "" || got == nil; {
			page := decoded[struct {
				Keys struct {
					Items []struct{ Key string }
					Next  string
				}
			}](u, "inspect chatty --prefix b/ --from=%s", from).Keys
			for _, pair := range page.Items {
				got = append(got, pair.Key)
			}
			from = page.Next
		}
		if !slices.Equal(got, want) {
			u.Errorf("the pages have %v", got)
		}
		u.fails("inspect chatty tickets", "not keys, timers")
		u.fails("inspect chatty --from 01", "name the list")
	})
	u.step("only its owner may look", func(u user) {
		for _, command := range []string{"logs", "inspect"} {
			u.fails(command+" chatty --token "+u.run("token create eve --role deploy"), "was not deployed by")
			u.fails(command+" chatty --token "+u.run("token create operator --role view"), "needs the role deploy")
			u.fails(command+" nobody", "no service")
		}
	})
	u.step("the log says what it lacks", func(u user) {
		for range 40 {
			u.post("/v1/call/chatty/flood", "")
		}
		u.mentions("logs chatty", "the real cause", "[older lines have been dropped", "[9808 bytes of its output were dropped")
		u.fault("kill", "0")
		u.mentions("logs chatty", "[group 0 ran the service before, and doesn't answer", "a line of a flood")
	})
}

func TestAFollowedLogHasEachLineOnceThroughMovesAndNewLeaders(t *testing.T) {
	t.Parallel()
	u := newAuthor(t)
	out, err := os.Create(filepath.Join(u.home, "followed"))
	u.must(err)
	defer out.Close()
	follow := exec.CommandContext(u.Context(), gridtest.Binary(u), "logs", "chatty", "--follow")
	follow.Dir, follow.Stdout = u.home, out
	u.must(follow.Start())
	var want []string
	say := func() {
		for range 20 {
			if response, body := u.post("/v1/call/chatty/say", fmt.Sprint(len(want))); response.StatusCode != 200 {
				u.Fatal(body)
			}
			want = append(want, fmt.Sprint("call say: said ", len(want)))
		}
	}
	for _, group := range []int{1, 0, 1} {
		say()
		u.run("move chatty --to %d", group)
		say()
		dead := u.killLeader(group)
		say()
		u.fault("restart", dead)
		u.waitUntil("the grid is whole", func() bool { _, _, err := u.try(nil, "status --check"); return err == nil })
	}
	var followed []byte
	u.waitUntil("the last line has come", func() bool {
		followed, _ = os.ReadFile(out.Name())
		return strings.Contains(string(followed), want[len(want)-1])
	})
	u.must(follow.Process.Signal(os.Interrupt))
	u.must(follow.Wait())
	for _, log := range []string{strings.TrimSpace(string(followed)), u.run("logs chatty")} {
		if regexp.MustCompile(`(?m)^\S+ \S+ `).ReplaceAllString(log, "") != strings.Join(want, "\n") {
			u.Errorf("the log is:\n%s", log)
		}
	}
}
