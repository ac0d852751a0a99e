package host

import (
	"crypto/sha256"
	"encoding/binary"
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

// rowWithPlan is the registry's upgrade with no migration of its own. Each letter is one that is in force.
func (g *classBench) rowWithPlan(code, letters string) {
	hash, inForce := sha256.Sum256([]byte(code)), new(control.InForce)
	for name := range strings.SplitSeq(letters, "") {
		inForce.Migrations = append(inForce.Migrations, &apiv1.ClassMigration{Name: name, Run: grid.MigrationRun(name, "")})
	}
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: []byte(code)}}}).Encode())
	g.version = code
	g.rows(&control.Row{Service: uint32(partition), Address: "c#0", Epoch: 1, Module: hash[:], InForce: inForce})
	g.restart()
}

// L4002 and L4006.
func TestAnInstanceRunsWhatIsInForceAndNotBehindIt(t *testing.T) {
	g := newClassBench(t)
	for _, key := range []string{"early", "sleeper", "spared"} {
		g.put(key, 1, 0)
	}
	g.rowWithPlan("has A", "A")
	g.expect(g.read("early"), "replied A")
	g.rowWithPlan("has B", "B")
	g.put("young", 1, 0)
	g.expect(g.read("spared"), "replied B")
	g.rowWithPlan("has B and A", "BA")
	for key, want := range map[string]string{"early": "AB", "sleeper": "BA", "spared": "BA", "young": "A"} {
		g.expect(g.read(key)+g.read(key), "replied "+want+"replied "+want)
	}
}

// S4117.
func TestEachMigrationOfAnInstanceHasAHandlersLimitsAndStaysDone(t *testing.T) {
	g := newClassBench(t)
	g.put("x", 1, 0)
	g.rowWithPlan("has ABC", "ABC")
	var ran []string
	broken := "C"
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if string(m.Method) == broken {
			return sandbox.Reject("broken")
		}
		ran = append(ran, string(m.Method))
		for i := 0; i < defaults.Host.MaxEffectBytes.Get()*3/4>>18 && err == nil; i++ {
			err = h.Put(fmt.Append(slices.Clone(m.Method), i), make([]byte, 1<<18))
		}
		return err
	}
	call := func() string {
		g.sessions++
		g.calls(1, func(_ uint64, c *grid.ClientCall) {
			c.To, c.Instance, c.Session, c.Method = partition, []byte("x"), grid.SessionID{g.sessions}, []byte("call")
		})
		for i := 0; g.host.rows[partition].service.mail.Queued() > 0; i++ {
			g.atMost("entries", i, 1000)
			g.restart()
			g.wait(10 * time.Millisecond)
		}
		return g.told()
	}
	g.expect(call(), `1 rejected the migration "C" of c@x failed: broken`)
	broken = ""
	g.expect(call(), "1 replied")
	g.expect(ran, "[A B C call]")
}

// P4313.
func TestAnInstancesMigrationHasTheGraceOfAcceptedWork(t *testing.T) {
	g, hash := &classBench{bench: newBench(t)}, sha256.Sum256([]byte("code"))
	access, class := &control.Access{Tenant: "acme", OpenToAll: true}, &apiv1.Class{Partitions: 1, Secret: []byte("secret")}
	g.rows(&control.Row{Service: uint32(partition), Address: "c#0", Epoch: 1, Module: hash[:], Access: access, Class: class})
	g.put("x", 1, 1000)
	g.version = "has A"
	inForce := &control.InForce{Migrations: []*apiv1.ClassMigration{{Name: "A", Run: 1}}}
	g.rows(&control.Row{Service: uint32(partition), Address: "c#0", Epoch: 1, Module: hash[:], Access: access, InForce: inForce})
	held := g.host.rows[partition].service.data.Bytes
	g.expect(g.host.ChargedBytes("acme"), fmt.Sprint(held))
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Quota{Quota: &control.Quota{Tenant: "acme", Bytes: held}}}).Encode())
	g.expect(strings.HasSuffix(g.read("x"), "A"), "true")
	g.expect(strings.Contains(g.put("x", 2, 1001), "quota"), "true")
}

// S4118.
func TestAPartitionWithNoInstanceRefusesAMigrationThatItsCodeLacks(t *testing.T) {
	for failure, refused := range map[error]bool{
		errors.New("trap: panic: unknown method A"): true, sandbox.Reject("it has no balance"): false, nil: false,
	} {
		g, hash := newClassBench(t), sha256.Sum256([]byte("code"))
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			return errors.Join(h.Put([]byte("k"), nil), h.SetTimer([]byte("t"), m.Now, nil, nil), failure)
		}
		order := &control.Migrate{Service: uint32(partition), Module: hash[:], Method: "A", Run: 1}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Migrate{Migrate: order}}).Encode())
		page := g.inspect("c#0")
		g.expect([]any{g.lastMigrated().Failure != nil, page.Keys.Total == 0, page.Keys.Total <= 1, page.Timers.Total}, fmt.Sprint([]any{refused, refused, true, 0}))
	}
}

// record27 is a migration as format 27 listed it. The strings but the last are code, or empty for none.
func record27(left, backFrom, name string, run uint64) []byte {
	var b []byte
	for _, code := range []string{left, backFrom} {
		var hash [sha256.Size]byte
		if code != "" {
			hash = sha256.Sum256([]byte(code))
		}
		b = append(b, hash[:]...)
	}
	b = append(append(binary.BigEndian.AppendUint64(b, run), byte(len(name))), name...)
	return append(b, make([]byte, grid.MaxMethodBytes-len(name))...)
}

func TestAListOfFormat27KeepsItsMeaning(t *testing.T) {
	run := func(name string) uint64 { return grid.MigrationRun(name, "") }
	list := slices.Concat(record27("", "", "", 0), record27("first", "", "", run("S")), record27("second", "", "A", run("A")), record27("code", "has SAB", "B", run("B")))
	for _, c := range []struct{ code, want string }{{"", "A"}, {"has A, mended", "A"}, {"has SAB", "AB"}, {"second", ""}} {
		g := newClassBench(t)
		g.put("x", 1, 0)
		g.host.rows[partition].service.writeRoster(list)
		if g.version = "has A"; c.code != "" {
			g.upgrade(c.code, "")
		}
		g.expect(g.read("x"), strings.TrimSpace("replied "+c.want))
		g.rowWithPlan("has SAB", "SAB")
		g.expect(g.read("x"), "replied AB")
	}
}

func TestAnOrderOfFormat27StillBringsWhatWasMissed(t *testing.T) {
	hash := sha256.Sum256([]byte("code"))
	body := slices.Concat(hash[:], []byte("B\xff"), binary.BigEndian.AppendUint64(nil, 2), []byte{1}, record27("old", "", "A", 1))
	order := decodeMigration(body)
	newBench(t).expect([]any{string(order.method), order.run, order.plan, order.isInForce}, `[B 2 "A" false]`)
}

func TestAMalformedRosterRejectsCallsAndUpgrades(t *testing.T) {
	g := newClassBench(t)
	g.put("x", 1, 0)
	g.rowWithPlan("has A", "A")
	whole := g.host.rows[partition].service.roster()
	for i := range whole {
		for _, b := range []byte{0, 1, 0x7f, 0xff} {
			damaged := slices.Clone(whole)
			damaged[i] = b
			for _, roster := range [][]byte{damaged, damaged[:i+1]} {
				g.host.rows[partition].service.writeRoster(roster)
				if told := g.read("x"); !strings.HasPrefix(told, "re") {
					t.Fatalf("with %x the call is told %q", roster, told)
				}
				g.upgrade("has A and B", "B")
			}
		}
	}
	g.host.rows[partition].service.writeRoster(whole[:len(whole)-1])
	g.expect(strings.Contains(g.upgrade("has A and B", "B"), "malformed"), "true")
}
