package host

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

const partition grid.ServiceID = 4

// A classBench also runs the only partition of the class c.
type classBench struct {
	*bench
	sessions uint64
	version  string // of the code that the partition has
}

func newClassBench(t testing.TB) *classBench {
	g, hash := &classBench{bench: newBench(t), version: "code"}, sha256.Sum256([]byte("code"))
	g.rows(&control.Row{Service: uint32(partition), Address: "c#0", Epoch: 1, Module: hash[:], Class: &apiv1.Class{Partitions: 1, Secret: []byte("secret")}})
	return g
}

// do has an instance run a handler, and returns what its client is told.
func (g *classBench) do(key string, handler func(sandbox.Host, *sandbox.Message) error) string {
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindMigration {
			return g.migration(h, m)
		}
		return handler(h, m)
	}
	g.sessions++
	g.calls(1, func(_ uint64, c *grid.ClientCall) {
		c.To, c.Instance, c.Session, c.Method = partition, []byte(key), grid.SessionID{g.sessions}, []byte("m")
	})
	for range 100 {
		if g.host.rows[partition].service.mail.Queued() > 0 {
			g.apply(nil)
		}
	}
	return strings.TrimPrefix(g.told(), "1 ")
}

func (g *classBench) put(key string, count, size int) string {
	return g.do(key, func(h sandbox.Host, _ *sandbox.Message) (err error) {
		for i := 0; i < count && err == nil; i++ {
			err = h.Put(fmt.Append(nil, i), make([]byte, size))
		}
		return err
	})
}

func (g *classBench) inspect(address string) *apiv1.InspectResponse {
	return g.host.listContents(partition, &apiv1.InspectRequest{Address: address})
}

func destroy(h sandbox.Host, _ *sandbox.Message) error { return h.(sandbox.Destroyer).Destroy() }

func TestStoredBytesAndTimersAreLimitedForEachInstance(t *testing.T) {
	lower(t, &defaults.Host.StoredBytes, 4096)
	lower(t, &defaults.Host.MaxTimers, 2)
	g := newClassBench(t)
	arm := func(names string) func(sandbox.Host, *sandbox.Message) error {
		return func(h sandbox.Host, m *sandbox.Message) (err error) {
			for _, name := range names {
				err = errors.Join(err, h.SetTimer([]byte{byte(name)}, m.Now+int64(time.Hour), nil, nil))
			}
			return err
		}
	}
	for _, key := range []string{"x", "y", "xy"} {
		g.expect(g.put(key, 3, 1000), "replied")
		g.expect(g.do(key, arm("ab")), "replied")
		g.restart()
		g.expect(g.put(key, 5, 1000), "rejected "+errStoreFull.Error())
		g.expect(g.do(key, arm("c")), "rejected "+errTimers.Error())
	}
	g.expect(g.do("x", func(h sandbox.Host, m *sandbox.Message) error {
		return errors.Join(destroy(h, m), h.Put([]byte("new"), make([]byte, 4000)), arm("cd")(h, m))
	}), "replied")
	x, y := g.inspect("c@x"), g.inspect("c@y")
	g.expect([]int64{x.Keys.Total, x.Timers.Total, y.Keys.Total, y.Timers.Total}, "[1 2 3 2]")
	g.expect(string(x.Timers.Items[0].Name), "c")
}

func TestAScanEndsWithItsInstance(t *testing.T) {
	g, keys := newClassBench(t), []string{"x", "x0", "xy", "y"}
	for i, key := range keys {
		g.put(key, i+1, 1)
	}
	for i, key := range keys {
		for _, to := range []string{"", "\xff\xff"} {
			var seen string
			g.do(key, func(h sandbox.Host, _ *sandbox.Message) error {
				for name, _, ok := h.Next(nil, []byte(to)); ok && len(seen) < 10; name, _, ok = h.Next(append(slices.Clone(name), 0), []byte(to)) {
					seen += string(name)
				}
				return nil
			})
			g.expect(seen, "0123"[:i+1])
		}
	}
}

func TestALargeInstanceIsGoneAtOnceAndErasedInPages(t *testing.T) {
	g := newClassBench(t)
	g.put("x", 2000, 10)
	g.expect(g.do("x", func(h sandbox.Host, m *sandbox.Message) error {
		return errors.Join(destroy(h, m), sandbox.Reject("no"))
	}), "rejected no")
	g.expect(g.inspect("c@x").Keys.Total, "2000")
	g.do("x", destroy)
	g.atMost("keys that one handler has erased", 2001-int(g.inspect("c#0").Keys.Total), defaults.Host.ErasedKeys.Get())
	g.put("x", 1, 10)
	g.expect(len(g.inspect("c@x").Keys.Items), "1")
	for range 10 {
		g.restart()
		g.wait(time.Millisecond)
	}
	g.expect([]int64{g.inspect("c#0").Keys.Total, g.inspect("c#0").Timers.Total}, "[2 0]") // its head, and its one key
	g.do("x", destroy)
	g.expect(g.inspect("c#0").Keys.Total, "0")
}

func TestAnInstanceThatHoardsRecordsLeavesRoomForOthers(t *testing.T) {
	lower(t, &defaults.Host.RecordBytes, 4<<20)
	g := newClassBench(t)
	g.farIsUp = true
	ask := func(h sandbox.Host, _ *sandbox.Message) error {
		return h.Call([]byte("far"), []byte("m"), make([]byte, 1000), []byte("heard"), nil, 0)
	}
	for i := 0; g.do("hoarder", ask) == "replied"; i++ {
		g.atMost("unanswered calls", i, 4000)
	}
	g.restart()
	g.expect(g.do("hoarder", ask), "rejected "+sandbox.ErrNoRoom.Error())
	for i := range 20 {
		g.expect(g.do(fmt.Sprint("other", i), ask), "replied")
	}
}

func TestAnInstancesBacklogDoesNotHoldUpAnother(t *testing.T) {
	for _, fromClients := range []bool{true, false} {
		g := newClassBench(t)
		g.rows(&control.Row{Service: 5, Address: "farther", Owner: 1, Epoch: 1})
		send := func(from grid.ServiceID, key, method string, count int) {
			if fromClients {
				g.calls(count, func(i uint64, c *grid.ClientCall) {
					c.To, c.Instance, c.Session, c.Number, c.Method = partition, []byte(key), grid.SessionID{uint64(from)}, i+1, []byte(method)
				})
				return
			}
			var calls [][]byte
			for n := range uint64(count) {
				m := grid.Message{Kind: grid.KindCall, To: partition, Epoch: 1, From: from, Number: n + 1, After: n, Instance: []byte(key), Method: []byte(method)}
				calls = append(calls, m.Append(nil))
			}
			g.stream(1, calls...)
		}
		send(far, "hot", "slow", 1500)
		send(5, "cold", "set", 1)
		for len(g.ran) == 0 {
			g.wait(3 * time.Millisecond)
		}
		g.atMost("calls of the backlog that have run first", 1500-g.host.rows[partition].service.mail.Queued(), 300)
	}
}

func TestALaterLeaseEndsTheEarlierAndNeedsNoRecordOfItsOwn(t *testing.T) {
	g := newClassBench(t)
	send := func(key string, lease, count uint64) string {
		g.calls(1, func(_ uint64, c *grid.ClientCall) {
			c.To, c.Instance, c.Method, c.Body = partition, []byte(key), []byte("set"), fmt.Append(nil, count)
			c.Number, c.Received = lease<<grid.LeaseBits+count, lease<<grid.LeaseBits
		})
		_, told, _ := strings.Cut(g.told(), " ")
		return told
	}
	g.expect(send("x", 1, 1), "replied")
	g.expect(send("y", 7, 2), "") // it waits for its lease's first
	g.expect(send("x", 1, 1), "replied")
	send("y", 7, 1)
	g.restart()
	g.expect(send("x", 1, 1), "expired")
	g.expect(send("x", 3, 1), "expired")
	g.expect(g.ran, "[c@x:1 c@y:1 c@y:2]")
	g.expect(g.host.rows[partition].service.sessions.Len(), "1")
}

// migration appends its name to the instance's key 0. A module has the migrations that its code names.
func (g *classBench) migration(h sandbox.Host, m *sandbox.Message) error {
	old, _ := h.Get([]byte("0"))
	if !strings.Contains(g.version, string(m.Method)) {
		return sandbox.Reject("no such migration")
	}
	value := slices.Concat(old, m.Method)
	if string(m.Method) == "D" { // it writes the instance afresh
		return errors.Join(destroy(h, m), h.Put([]byte("0"), value))
	}
	return h.Put([]byte("0"), value)
}

func (g *classBench) upgrade(code, migration string, missed ...*apiv1.ClassMigration) (failure string) {
	hash, before := sha256.Sum256([]byte(code)), g.version
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: []byte(code)}}}).Encode())
	if g.version = code; migration == "" && missed == nil {
		g.rows(&control.Row{Service: uint32(partition), Address: "c#0", Epoch: 1, Module: hash[:]})
		return ""
	}
	g.handler = g.migration
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Migrate{Migrate: &control.Migrate{Service: uint32(partition), Module: hash[:], Method: migration, Run: grid.MigrationRun(migration, ""), Missed: missed}}}).Encode())
	g.wait(time.Millisecond)
	if failure = string(g.toRegistry[len(g.toRegistry)-1].GetMigrated().GetFailure()); failure != "" {
		g.version = before
	}
	return failure
}

func TestEachInstanceRunsTheMigrationsThatItHasMissed(t *testing.T) {
	g := newClassBench(t)
	read := g.read
	for _, key := range []string{"first", "sleeper", "spared", "waker"} {
		g.put(key, 1, 0)
	}
	g.expect(g.upgrade("has A", "B"), `the migration "B" of c@first failed: no such migration`)
	g.expect(g.upgrade("has A", "A"), "")
	g.put("young", 1, 0)
	g.expect(read("waker"), "replied A")
	g.upgrade("code", "") // which lacks A
	g.expect(read("spared"), "replied")
	g.upgrade("has A", "")
	g.upgrade("has only B", "B")
	g.restart()
	g.expect(read("sleeper"), `rejected the migration "A" of c@sleeper failed: no such migration`)
	g.upgrade("has A and B", "")
	for key, want := range map[string]string{"first": " AB", "sleeper": " AB", "spared": " AB", "waker": " AB", "young": " B", "none": ""} {
		g.expect(read(key), "replied"+want)
		g.expect(read(key), "replied"+want)
	}
}

func (g *classBench) read(key string) string {
	return g.do(key, func(h sandbox.Host, _ *sandbox.Message) error {
		value, _ := h.Get([]byte("0"))
		return h.Reply(value)
	})
}

func TestAMigrationThatWasTakenBackStaysSoUntilItIsWanted(t *testing.T) {
	for _, story := range []struct{ code, migration, first, others string }{
		{"mended code", "", " A", ""},
		{"has A by chance", "", " A", ""},
		{"has only B", "B", " AB", " B"},
		{"has A", "", " A", " A"},
		{"has A, mended", "A", " A", " A"},
	} {
		g := newClassBench(t)
		g.put("first", 1, 0)
		g.put("sleeper", 1, 0)
		g.upgrade("has A", "A")
		g.upgrade("code", "")
		g.put("young", 1, 0)
		g.restart()
		g.expect(g.upgrade(story.code, story.migration), "")
		g.expect(g.read("first"), "replied"+story.first)
		g.expect(g.read("sleeper"), "replied"+story.others)
		g.expect(g.read("young"), "replied"+story.others)
	}
}

func TestAnInstanceRunsAMigrationOnceWhateverCodeBringsIt(t *testing.T) {
	for _, old := range [][]string{{"first", "sleeper"}, nil} {
		g := newClassBench(t)
		for _, key := range old {
			g.put(key, 1, 0)
		}
		g.upgrade("has A", "A")
		g.put("young", 1, 0)
		g.expect(g.upgrade("has A, mended", "A"), "") // as for a class whose upgrade has stopped at a later partition
		g.expect(g.toRegistry[len(g.toRegistry)-1].GetMigrated().RanBefore, "true")
		g.expect(g.read("young"), "replied")
		for _, key := range old {
			g.expect(g.read(key), "replied A")
		}
	}
}

func TestATimerThatItsInstancesMigrationEndsDoesNotRun(t *testing.T) {
	for want, migration := range map[string]func(sandbox.Host, *sandbox.Message) error{
		"[]": func(h sandbox.Host, _ *sandbox.Message) error { return h.CancelTimer([]byte("t")) },
		"[new]": func(h sandbox.Host, m *sandbox.Message) error {
			return h.SetTimer([]byte("t"), m.Now, []byte("new"), nil)
		},
		"[old]":   func(h sandbox.Host, _ *sandbox.Message) error { return h.CancelTimer([]byte("other")) },
		"[] gone": destroy,
	} {
		g := newClassBench(t)
		g.put("first", 1, 0)
		g.put("sleeper", 1, 0)
		g.do("sleeper", func(h sandbox.Host, m *sandbox.Message) error {
			return h.SetTimer([]byte("t"), m.Now+int64(time.Second), []byte("old"), nil)
		})
		g.upgrade("has A", "A")
		var fired []string
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			if m.Kind == sandbox.KindMigration {
				return migration(h, m)
			}
			fired = append(fired, string(m.Method))
			return nil
		}
		for range 3 {
			g.wait(time.Second)
		}
		g.expect(fired, strings.TrimSuffix(want, " gone"))
	}
}

func TestInstancesTimersThatAreBehindDoNotHoldUpAnothers(t *testing.T) {
	for _, hot := range []int{2, 100, 600} {
		timersBesideSchedules(t, hot)
	}
}

func timersBesideSchedules(t *testing.T, hot int) {
	g := newClassBench(t)
	last, steps, quiet := map[string]int64{}, 0, []string{}
	handler := func(h sandbox.Host, m *sandbox.Message) error {
		switch {
		case m.Self == "c@quiet" && m.Kind == sandbox.KindTimer:
			quiet = append(quiet, string(m.Method))
			return nil
		case m.Self == "c@quiet":
			set := func(name string, after time.Duration) error {
				return h.SetTimer([]byte(name), m.Now+int64(after), []byte(name), nil)
			}
			return errors.Join(set("b", 1), set("a", 2), set("never", time.Hour))
		}
		steps, last[m.Self] = steps+1, last[m.Self]+1 // a schedule that is decades behind
		return h.SetTimer([]byte("step"), last[m.Self], []byte("step"), nil)
	}
	g.handler = handler
	g.calls(hot, func(i uint64, c *grid.ClientCall) {
		c.To, c.Instance, c.Session, c.Number, c.Method = partition, fmt.Append(nil, "hot", i), grid.SessionID{0, i}, 1, []byte("m")
	})
	for len(last) < hot {
		g.wait(time.Millisecond)
	}
	g.do("quiet", handler)
	for steps = 0; steps < max(50_000, 300*hot) && len(quiet) < 3; {
		g.wait(time.Millisecond)
	}
	g.expect(quiet, "[b a]")
}

func TestALeaseServesOneInstance(t *testing.T) {
	g := newClassBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if string(m.Method) == "hold" {
			_, err = h.Defer()
			return err
		}
		return h.Reply([]byte(m.Self))
	}
	stamp := g.now
	send := func(key string, lease, count uint64, change func(*grid.ClientCall)) string {
		g.calls(1, func(_ uint64, c *grid.ClientCall) {
			c.To, c.Instance, c.Number, c.FirstSent, c.Method = partition, []byte(key), lease<<grid.LeaseBits+count, stamp, []byte("who")
			if c.Session = (grid.SessionID{1, 2}).ForInstance(c.Instance, c.Number); change != nil {
				change(c)
			}
		})
		_, told, _ := strings.Cut(g.told(), " ")
		return told
	}
	hold := func(c *grid.ClientCall) { c.Method = []byte("hold") }
	withdraw := func(c *grid.ClientCall) { c.Deadline = grid.Withdrawn }
	g.expect(send("x", 1, 1, nil), "replied c@x")
	g.restart()
	g.expect(send("y", 1, 1, nil), "lease taken")
	g.expect(send("y", 1, 1, func(c *grid.ClientCall) { c.Received, c.FirstSent = c.Number, 0 }), "lease taken")
	g.expect(send("y", 1, 2, nil), "lease taken")
	g.expect(send("x", 1, 1, nil), "replied c@x")

	g.wait(grid.OutcomeTTL + time.Minute) // the outcome is shelved
	g.wait(time.Second)
	g.expect(send("y", 1, 1, nil), "lease taken")
	old := stamp
	stamp = g.now
	send("x", 2, 1, hold)
	g.expect(send("y", 1, 1, func(c *grid.ClientCall) { c.FirstSent = old }), "expired")
	g.expect(send("x", 1, 1, func(c *grid.ClientCall) { c.FirstSent = old }), "replied c@x")

	g.expect(send("y", 2, 1, withdraw), "lease taken")
	g.expect(send("z", 3, 1, nil), "replied c@z")
	g.expect(send("y", 2, 1, withdraw), "expired")
	g.wait(time.Second)
	g.expect(g.inspect("c@x").Replies.Total, "1")
	g.expect(g.host.rows[partition].service.sessions.Len(), "1")
}

func TestDestroyEndsAReplyThatItsOwnHandlerHasDeferred(t *testing.T) {
	for steps, want := range map[string]string{
		"defer destroy": "no reply 0", "until destroy": "no reply 0", "destroy defer destroy": "no reply 0",
		"defer destroy reply": "replied 0", "destroy defer": " 1", "destroy until": " 1",
	} {
		g := newClassBench(t)
		told := g.do("x", func(h sandbox.Host, m *sandbox.Message) (err error) {
			var ticket uint64
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "defer":
					ticket, err = h.Defer()
				case "until":
					ticket, err = h.DeferUntil(m.Now+int64(time.Minute), []byte("late"), nil)
				case "destroy":
					err = destroy(h, m)
				case "reply":
					err = h.ReplyTo(ticket, nil)
				}
			}
			return err
		})
		g.expect(fmt.Sprint(steps, ": ", strings.TrimPrefix(told, "taken"), " ", g.inspect("c@x").Replies.Total), steps+": "+want)
		g.expect(g.host.rows[partition].service.timers.Len() > 0, fmt.Sprint(steps == "destroy until"))
	}
}

func TestAPartitionIsGivenTheMigrationsThatItHasMissed(t *testing.T) {
	list := func(g *classBench) []*apiv1.ClassMigration {
		return g.host.listContents(partition, &apiv1.InspectRequest{List: apiv1.InspectRequest_LIST_MIGRATIONS}).Migrations
	}
	model := newClassBench(t)
	model.upgrade("has A", "A")
	model.upgrade("has A and B", "B")
	missed := list(model)
	for _, own := range []string{"", "B"} {
		g := newClassBench(t)
		for _, key := range []string{"first", "sleeper", "waker"} {
			g.put(key, 1, 0)
		}
		g.expect(g.upgrade("has only B", own, missed...), `the migration "A" of c@first failed: no such migration`)
		for _, repeated := range []bool{false, true} {
			g.expect(g.upgrade("has A and B", own, missed...), "")
			g.expect(g.toRegistry[len(g.toRegistry)-1].GetMigrated().RanBefore, fmt.Sprint(repeated && own != ""))
			g.restart()
			g.expect(g.read("first")+g.read("waker"), "replied ABreplied AB")
		}
		g.rowWithPlan("has A", "A") // it goes back as its class does, though it has never had that code
		g.expect(g.read("sleeper"), "replied A")
	}
	g := newClassBench(t)
	g.put("young", 1, 0)
	g.expect(g.upgrade("code", "", &apiv1.ClassMigration{Run: missed[0].Run}), "")
	g.expect(g.upgrade("has A and B", "A", missed[1]), "")
	g.expect(g.read("young"), "replied B")
}

// L5323.
func TestAMigrationThatDestroysItsInstanceSkipsNoLaterOne(t *testing.T) {
	g := newClassBench(t)
	g.put("first", 1, 0)
	g.put("sleeper", 1, 0)
	g.expect(g.upgrade("has D", "D"), "")
	g.expect(g.upgrade("has D and B", "B"), "")
	g.expect(g.read("first")+g.read("sleeper"), "replied DBreplied DB")
}
