package sim

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/rustbuild"
	script "meridian/internal/testing/sim/testdata/script/service"
	"meridian/sdk/sdktest"
)

const (
	tooMuch = "rejected: the handler wrote or sent too much"
	noRoom  = "rejected: no room for another unanswered call, or no word from the registry on a new address"
)

// sdkCases must end alike in sdktest, and on a grid with either SDK. Each has a service of its own, which is called with each of
// its scripts in turn. It wants their outcomes, and then the service's log.
var sdkCases = []struct{ scripts, want string }{
	{"note a | note b; fail 1", "done | rejected: € | a"},
	{"fail 500", "rejected: " + strings.Repeat("€", 341) + "? |"},
	{"put 1 0; get 1; scan", "done | 0 0"},
	{"call run; call missing; call run: fail 2", "done | 0(done) 1(unknown method missing) 1(€€)"},
	{"call " + strings.Repeat("m", 129), "rejected: too large |"},

	{"defer; reply now", "now |"},
	{"defer; timer t 115: reply in-time", "in-time |"},
	{"defer; timer t 280: reply late", "late |"},
	{"defer; ask - 140: reply after-the-outcome", "after-the-outcome | 0(late)"},
	{"defer; timer t 1: ask - 70: timer t 70: reply after-three-waits", "after-three-waits | 0(late)"},
	{"until run 130", "late |"},
	{"call run: until run 0: fail 1", "done | 2()"},

	{"timer c -3: note c; timer b -2: note b; timer a -1: note a; timer d 0", "done | c b a"},
	{"timer b 0: note b; timer a 0: note a", "done | a b"},
	{"timer x 0: note x, timer a 0: note a; timer y 0: note y", "done | x y a"},
	{"timer a -9: note a, timer b -8: note b; timer c -1: note c", "done | a b c"},
	{"timer a -9: note a, again a 6; timer b -1: note b", "done | a b a"},
	{"timer a -9: note a, again a 9; timer b -1: note b, again b 9", "done | a b a b a b"},
	{"timer a -5: note a, timer y -9: note y, timer x -8: note x; timer z -1: note z", "done | a y x z"},
	{"timers 0 1024 | timers 0 1 | timers 1024 1025", "done | done | rejected: too many timers, or too large a timer |"},
	{"timers 0 1024 | cancel 500; timers 1024 1524", "done | done |"},
	{"cancel 1024 | cancel 1025", "done | " + tooMuch + " |"},

	{"put 9 1048576", tooMuch + " |"},
	{"put 5 1048576 | put 5 1048576 | delete 5", "done | " + tooMuch + " | done |"},
	{"send 1025 0", noRoom + " |"},
	{"put 7 1048576; send 1 1048576", noRoom + " |"},

	// A message's fuel is enough for about 4,000 keys.
	{"put 3000 100 | get 3000 | scan", "done | done | done | 300000 300000"},
	{"put 2380 1100 | get 2380 | scan", "done | done | done | 2618000 2618000"}, // in Go the gets take over 99% of the fuel
}

func expectSDKCase(t *testing.T, n int, outcomes []string) {
	if c, got := sdkCases[n], strings.TrimSpace(strings.Join(outcomes, " | ")); got != c.want {
		t.Errorf("%s\n got %s\nwant %s", c.scripts, got, c.want)
	}
}

func TestTheSDKCasesInSDKTest(t *testing.T) {
	for n, c := range sdkCases {
		g, outcomes := sdktest.New(), []string{}
		g.Deploy("s", script.Script)
		for body := range strings.SplitSeq(c.scripts, "|") {
			call := g.Start("s", "run", body)
			g.Advance(5 * time.Minute)
			reply, err := call.Result()
			if err == sdktest.ErrNoReply {
				reply = "no reply"
			} else if err != nil {
				reply = fmt.Sprint("rejected: ", err)
			}
			outcomes = append(outcomes, reply)
		}
		log, _ := g.Call("s", "log", "")
		expectSDKCase(t, n, append(outcomes, log))
	}
}

func TestTheSDKCasesOnAGrid(t *testing.T) {
	t.Parallel()
	for language, build := range map[string]func(*testing.T) ([]byte, error){
		"Go": func(t *testing.T) ([]byte, error) { return guestbuild.Dir(t.Context(), "testdata/script/module") },
		"Rust": func(t *testing.T) ([]byte, error) {
			return os.ReadFile(rustbuild.Service(t, "script", "testdata/script/script.rs"))
		},
	} {
		t.Run(language, func(t *testing.T) {
			code, err := build(t)
			if err != nil {
				t.Fatal(err)
			}
			engine, _ := sandbox.NewEngine("")
			t.Cleanup(func() { engine.Close() })
			expectWhatIsTriedAgain(t, engine, code)
			scenario(t, calm(1, 1), func(s *simulation) {
				s.load = engine.Load
				for n, outcomes := range s.runSDKCases(code) {
					expectSDKCase(t, n, outcomes)
				}
			})
		})
	}
}

func (s *simulation) runSDKCases(code []byte) [][]string {
	services := s.create(code, make([]grid.GroupID, len(sdkCases))...)
	s.await(waitLimit, s.operator.pending)
	s.services = nil // they keep no diaries
	outcomes, running := make([][]string, len(sdkCases)), len(sdkCases)
	prefixes := map[grid.Status]string{grid.Rejected: "rejected: ", grid.NoReply: "no reply"}
	for n, c := range sdkCases {
		from, scripts := s.newSession(services[n]), strings.Split(c.scripts, "|")
		note := func(o *outcome) { outcomes[n] = append(outcomes[n], prefixes[o.status]+string(o.body)) }
		var next func()
		next = func() {
			if done := len(outcomes[n]); done < len(scripts) {
				s.call(from, "run", []byte(scripts[done]), func(o *outcome) { note(o); s.After(5*time.Second, next) })
			} else {
				s.call(from, "log", nil, func(o *outcome) { note(o); running-- })
			}
		}
		next()
	}
	s.await(5*time.Minute, func() string { return unless(running == 0, "some cases have not ended") })
	return outcomes
}

// A timer, a timeout or an outcome is tried again after a trap, and ends with its handler's own error.
func expectWhatIsTriedAgain(t *testing.T, engine *sandbox.Engine, code []byte) {
	p, err := engine.Load(code)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		kind         sandbox.Kind
		method, body string
		again        bool
	}{
		{sandbox.KindOutcome, "pass on", "not today", false},
		{sandbox.KindOutcome, "pass on", "unknown method", false},
		{sandbox.KindOutcome, "pass on", "unknown method pass on", false},
		{sandbox.KindOutcome, "missing", "", true},
		{sandbox.KindTimer, "missing", "", true},
		{sandbox.KindTimeout, "missing", "", true},
		{sandbox.KindTimeout, "huge", "", true},
	} {
		m := &sandbox.Message{Kind: c.kind, Status: sandbox.Status(grid.Rejected), Method: []byte(c.method), Context: make([]byte, 8), Body: []byte(c.body)}
		_, err := p.Run(struct{ sandbox.Host }{}, m, sandbox.MaxFuel)
		if errors.Is(err, sandbox.ErrTrap) != c.again || errors.As(err, new(sandbox.Reject)) == c.again {
			t.Errorf("%+v ended with: %v", c, err)
		}
	}
}
