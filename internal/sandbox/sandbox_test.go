package sandbox

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"meridian/sdk"
)

func TestGoGuest(t *testing.T) {
	p := probe(t)
	large := strings.Repeat("0123456789", 30_000) // more than the SDK's inbox holds
	for _, c := range []struct{ method, body, reply, err string }{
		{"echo", "hello", "hello", ""},
		{"echo", large, large, ""},
		{"echo", strings.Repeat("x", MaxBody+1), "", "trap: a reply of 1048577 bytes is too large: the limit is 1048576"},
		{"store", "1", "a1c1", ""},
		{"store", "", "ac", ""},
		{"store", large, "a" + large + "c" + large, ""},
		{"churn", "", "done", ""},
		{"reject", "no\xff", "", "no?"},
		{"reject", large, "", large[:maxReason]},
		{"missing", "", "", "unknown method missing"},
		{"typical, too", "", "too", ""},
		{"typical, two", "", "two", ""},
		{"typical, ten", "", "", "unknown method typical, ten"},
		{"ech", "o", "", "unknown method ech"},
		{"echo\x00", "", "", "unknown method echo"},
		{"", "echo", "", "unknown method"},
		{"ring", "", "", "unknown method ring"},
		{"panic", "oops", "", "trap: panic: oops"},
		{"sleep", "", "", ""},
		{"recurse", "", "", ErrTooDeep.Error()},
		{"hoard", "", "", "trap: fatal error: out of memory"},
		{"remember", "one service's secret", "", ""},
		{"remember", "", "", ""},
	} {
		got := runCall(p, c.method, c.body)
		if got.reply != c.reply || !strings.HasPrefix(got.err, c.err) || c.err == "" && got.err != "" {
			t.Errorf("%s(%.20q) = %.40q, %.100q; want %.40q, %.100q", c.method, c.body, got.reply, got.err, c.reply, c.err)
		}
		checkReset(t, p)
	}
}

// checkReset compares all of memory with the image, so it finds any write without a mark.
func checkReset(t testing.TB, program Program) {
	t.Helper()
	p := program.(*instance)
	m, n := &p.memory, min(MaxMemory, p.memory.imageSize+keptGrowth)
	if len(m.guest) != m.imageSize {
		t.Fatal("grown memory was not taken away")
	}
	if own, ok := p.runner.(*ownRunner); ok { // or what lies beyond its size would fault
		own.Resize(n)
		defer own.Resize(m.imageSize)
	}
	if string(m.guest[:n]) != string(m.image[:n]) {
		t.Fatal("memory was not put back")
	}
	runtime.KeepAlive(program)
}

func TestHistoryDoesNotMatter(t *testing.T) {
	methods := []string{"compute", "churn", "panic", "world", "recurse", "typical", "hoard", "allocate"}
	veteran := probe(t)
	for _, method := range methods {
		runCall(veteran, method, "earlier")
	}
	for _, method := range methods {
		if old, fresh := runCall(veteran, method, "x"), runCall(probe(t), method, "x"); old != fresh {
			t.Errorf("%s: a used instance gave %+v, and a new one %+v", method, old, fresh)
		}
	}
}

func TestTimeAndRandomnessAreTheMessages(t *testing.T) {
	p, m := probe(t), callOf("world", "")
	first := strings.Fields(runOn(p, newRecorder(), m).reply)
	m.Seed++
	second := strings.Fields(runOn(p, newRecorder(), m).reply)
	if len(first) != 6 || strings.Join(first[:4], " ") != "me you 1000 1000" || first[4] == second[4] || first[5] == second[5] {
		t.Errorf("two seeds gave %q and %q", first, second)
	}
	m.Secret = "another"
	if third := strings.Fields(runOn(p, newRecorder(), m).reply); third[4] != second[4] || third[5] == second[5] {
		t.Errorf("two secrets gave %q and %q", second, third)
	}
}

// A reject would end them, and an upgrade may bring their handlers.
func TestAnUnknownTimerOrOutcomeTraps(t *testing.T) {
	p := probe(t)
	for _, kind := range []Kind{KindOutcome, KindTimer} {
		if got := runOn(p, newRecorder(), &Message{Kind: kind, Method: []byte("gone")}); !strings.HasPrefix(got.err, "trap: panic: unknown method gone") {
			t.Errorf("kind %d: %+v", kind, got)
		}
	}
}

func TestCallsOutcomesAndTimers(t *testing.T) {
	p, h := probe(t), newRecorder()
	for _, m := range []*Message{
		callOf("relay", "far"),
		{Kind: KindOutcome, Method: []byte("relayed"), Status: Rejected, Body: []byte("why"), Context: []byte{7, 0, 0, 0, 0, 0, 0, 0}},
		{Kind: KindTimer, Method: []byte("ring"), Body: []byte("late")},
	} {
		if got := runOn(p, h, m); got.err != "" || h.reply != nil {
			t.Fatalf("%s: %+v", m.Method, got)
		}
	}
	want := []string{
		"timer alarm at 1005: ring(late)", "defer", "call far.echo(hello) then relayed(0700000000000000)",
		"cancel alarm", "reply to 7: 1why",
	}
	if !slices.Equal(h.effects, want) || string(h.store["rang"]) != "late" {
		t.Errorf("the effects are %q and the store is %q", h.effects, h.store)
	}
}

func TestErrorsOfTheHost(t *testing.T) {
	p, h := probe(t), newRecorder()
	told := map[error]error{ErrUnknownAddress: sdk.ErrUnknownAddress, ErrNoRoom: sdk.ErrNoRoom, ErrTooLarge: sdk.ErrTooLarge, ErrNoTicket: sdk.ErrNoTicket}
	for h.refusal = range told {
		// The guest is told, goes on, and rejects with the SDK's words.
		if _, err := p.Run(h, callOf("relay", "far"), MaxFuel); err != Reject(told[h.refusal].Error()) {
			t.Errorf("a call refused with %q gave %#v", h.refusal, err)
		}
	}
	h.refusal = errors.New("the store is full")
	for _, method := range []string{"typical", "relay"} {
		if _, err := p.Run(h, callOf(method, ""), MaxFuel); err != h.refusal {
			t.Errorf("%s gave %v", method, err)
		}
	}
}

type broken struct{ Host }

func (broken) Get([]byte) ([]byte, bool) { panic(errors.New("the disk failed")) }

func TestAPanicOfTheHostIsNoOutcome(t *testing.T) {
	p := probe(t)
	defer func() {
		if err, _ := recover().(error); err == nil || !strings.Contains(err.Error(), "the disk failed") {
			t.Errorf("recovered %v", err)
		}
	}()
	p.Run(broken{}, callOf("typical", ""), MaxFuel)
}

func TestFuelIsExact(t *testing.T) {
	p, m := probe(t), callOf("typical", "x")
	need, _ := p.Run(newRecorder(), m, MaxFuel)
	for fuel := int64(0); fuel < need; fuel += min(97, max(1, need-fuel-1)) {
		if used, err := p.Run(newRecorder(), m, fuel); err != ErrOutOfFuel || used != fuel {
			t.Fatalf("with %d of the %d needed: used %d, %v", fuel, need, used, err)
		}
		checkReset(t, p)
	}
	if used, err := p.Run(newRecorder(), m, need); err != nil || used != need {
		t.Errorf("with the %d needed: used %d, %v", need, used, err)
	}
}

func TestARunAllocatesNothing(t *testing.T) {
	p, h, m := probe(t), new(idle), callOf("typical", "x")
	if n := testing.AllocsPerRun(100, func() { p.Run(h, m, MaxFuel) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

// A cold allocator, a stack that has to move or a collection would each cost far more.
func TestGoGuestsStartWarm(t *testing.T) {
	p := probe(t)
	if extra := runCall(p, "allocate", "").used - runCall(p, "empty", "").used; extra > 25_000 {
		t.Errorf("four allocations cost %d fuel", extra)
	}
}

func TestWhatIsUnreachableIsFreed(t *testing.T) {
	e, _ := NewEngine(t.TempDir())
	p, err := e.Load(greeterCode(t))
	if err != nil {
		t.Fatal(err)
	}
	e.Close()
	if _, err := e.Load(greeterCode(t)); err != errClosed || runCall(p, "greet", "Ann").err != "" {
		t.Errorf("after Close, Load gave %v, or the Program stopped working", err)
	}
	memory, code := weak.Make(p.(*instance)), weak.Make(p.(*instance).compiled)
	for deadline := time.Now().Add(time.Minute); memory.Value() != nil || code.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("the instance or its code is still there")
		}
	}
}

// Small entries share allocations.
func TestAScansEntriesCanBeKeptAndGrown(t *testing.T) {
	h, want := newRecorder(), ""
	for i := range 150 {
		key, value := fmt.Sprintf("%03d", i), strings.Repeat(fmt.Sprint(i%10), i*i%700)
		h.store[key], want = []byte(value), want+key+value+";"
	}
	if got := runOn(probe(t), h, callOf("collect", "")); got.reply != want {
		t.Errorf("got %.200q and the error %q", got.reply, got.err)
	}
}

// L431.
func TestABufferIsZeroAfterAScan(t *testing.T) {
	if got := runCall(probe(t), "buffer", "a secret").reply; got != string(make([]byte, 64)) {
		t.Fatalf("the buffer holds %q", got)
	}
}
