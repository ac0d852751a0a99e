package e2e

import (
	"fmt"

	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/rustbuild"
	"meridian/internal/testing/slow"
)

const keeperInstances = 12

func newKeeperUser(t *testing.T) user {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "keeper"), os.DirFS("testdata/keeper")))
	u.run("up --groups 2 --replicas 3 --port 0 --detach")
	return u
}

func (u user) fillKeepers(class, flags string) {
	for i := range keeperInstances {
		u.run("call %s@k%d set text-%[2]d %s", class, i, flags)
	}
}

func (u user) expectKeepers(class, suffix string) {
	u.Helper()
	for i := range keeperInstances {
		u.prints(fmt.Sprintf("call %s@k%d get", class, i), fmt.Sprint("text-", i, suffix))
	}
}

func TestAClassThroughItsLife(t *testing.T) {
	t.Parallel()
	u := newKeeperUser(t)
	u.step("deploy", func(u user) {
		u.mentions("deploy ./keeper/v1 --class box --partitions 4", "4 partitions on 2 groups")
		u.fails("deploy ./keeper/v1 --class big --partitions 5000", "from 1 to 4096")
		u.fails("deploy ./keeper/v1 --address box", "exists, as a class")
		u.fillKeepers("box", "")
		u.expectKeepers("box", "")
		long := "box@" + strings.Repeat("k", 128)
		u.run("call %s set far", long)
		u.mentions("inspect "+long, `"far"`)
		u.fails("call "+long+"k get", "up to 128")
		u.fails("call box@other get", "box@other has nothing")
		u.fails("call box#0 get", "call one of its instances")
		u.fails("call none@k0 get", "no service has the address")
		u.fails("delete box@k0", "is an instance")
		u.run("deploy ./keeper/v1 --address plain")
		u.fails("call plain destroy", "only an instance")
	})
	u.step("resend after a destroy", func(u user) {
		identity := fmt.Sprintf("s/1/%d", time.Now().UnixMilli())
		for _, address := range []string{"box@gone", "box@gone2"} { // one session's first call to each
			if response, body := u.post("/v1/call/"+address+"/set", "once", "Meridian-Call", identity); response.StatusCode != 200 {
				u.Fatal(response.Status, body)
			}
			u.prints("call "+address+" get", "once")
			u.post("/v1/call/"+address+"/destroy", "")
			u.post("/v1/call/"+address+"/set", "once", "Meridian-Call", identity)
			u.fails("call "+address+" get", "has nothing")
			u.mentions("inspect "+address, "0 keys", "0 timers")
		}
	})
	u.step("look", func(u user) {
		if logs := u.run("logs box@k1"); !strings.HasSuffix(logs, "call set: set text-1") || strings.Contains(logs, "\n") {
			u.Errorf("the instance's log is %q", logs)
		}
		where := decoded[struct {
			Group     int
			Partition string
		}](u, "where box@k1")
		u.mentions("logs "+where.Partition, "box@k1 call set")
		u.mentions("inspect box@k1", "1 key in all", `"old"`, "1 timer", `"end"`)
		u.waitUntil("top names the instance", func() bool {
			u.run("call box@k1 get")
			return strings.Contains(u.run("top box"), "box@k1 ")
		})
		_, said, err := u.try(nil, fmt.Sprint("move box@k1 --to ", 1-where.Group))
		u.must(err)
		u.contains(said, "That whole partition goes")
		u.mentions("where box@k1", fmt.Sprintf(`"group": %d`, 1-where.Group))
		u.mentions("abandon box --older-than 0s", "Abandoned 0")
	})
	u.step("migrate", func(u user) {
		u.fails("upgrade ./keeper/v2 --class box --migrate misspelt", "unknown method misspelt")
		u.expectKeepers("box", "")
		u.mentions("upgrade ./keeper/v2 --class box --migrate rename", "in 4 partitions", "To go back")
		u.mentions("upgrade ./keeper/v2 --class box --migrate rename", "will not run again")
	})
	u.step("export and import", func(u user) { // most instances have yet to run the migration
		u.fails("export box box.export", "--data-only")
		u.run("export box box.export --data-only")
		u.mentions("import box.export --address copy", "4 partitions")
		u.mentions("import box.export --address copy", "4 partitions")
		u.expectKeepers("copy", " migrated")
		whole, err := os.ReadFile(filepath.Join(u.home, "box.export"))
		u.must(err)
		u.must(os.WriteFile(filepath.Join(u.home, "cut.export"), whole[:strings.LastIndex(string(whole), "meridian export 1\n")], 0o600))
		u.fails("import cut.export --address cut", "cut short")
	})
	u.step("restart and delete", func(u user) {
		u.run("down")
		u.run("up --detach")
		u.expectKeepers("box", " migrated")
		u.run("delete box#0") // as a deletion that is cut short leaves it
		u.fails("deploy ./keeper/v1 --class box", "partly deleted")
		_, said, err := u.try(nil, "upgrade ./keeper/v2 --class box")
		u.must(err)
		u.contains(said, "1 of its partitions have been deleted")
		u.mentions("delete --class box", "is deleted")
		u.fails("call box@k1 get", "deleted")
		u.fails("deploy ./keeper/v1 --class box", "never used again")
	})
}

func TestATenantsClass(t *testing.T) {
	t.Parallel()
	u := newKeeperUser(t)
	u.run("tenant create acme --services 5")
	u.run("tenant create zeta")
	acme, zeta := " --token "+u.run("token create ann --tenant acme --role deploy"), " --token "+u.run("token create bob --tenant zeta --role deploy")
	strangers := func() (said string) {
		for _, command := range []string{"call acme:box@k0 get", "where acme:box@k0", "where acme:box", "logs acme:box@k0", "inspect acme:box@k0", "top acme:box", "delete --class acme:box"} {
			stdout, stderr, _ := u.try(nil, command+zeta)
			said += stdout + stderr
		}
		return said
	}
	before := strangers()
	u.fails("deploy ./keeper/v1 --class acme:box"+acme, "quota of services")
	u.run("deploy ./keeper/v1 --class acme:box --partitions 4%s", acme)
	u.fillKeepers("acme:box", acme)
	if after := strangers(); after != before {
		t.Errorf("a stranger was told\n%s\nand is now told\n%s", before, after)
	}
	u.run("open acme:box --to zeta%s", acme)
	u.prints("call acme:box@k0 get"+zeta, "text-0")
	u.run("close acme:box%s", acme)
	u.fails("call acme:box@k0 get"+zeta, "no service has the address")
	one, all := " --token "+u.run("token create kiosk --service acme:box@k1%s", acme), " --token "+u.run("token create site --service acme:box%s", acme)
	u.prints("call acme:box@k1 get"+one, "text-1")
	u.fails("call acme:box@k10 get"+one, "may call only")
	u.prints("call acme:box@k10 get"+all, "text-10")

	// There are more instances than partitions, so some share one. No identity brings one's reply to another.
	identity := fmt.Sprintf("s/%d/%d", 1<<grid.LeaseBits+1, time.Now().UnixMilli())
	refused := 0
	for i := range keeperInstances {
		address, want := fmt.Sprint("acme:box@k", i), fmt.Sprint("text-", i)
		own := u.run("token create kiosk --service %s%s", address, acme)
		if _, body := u.post("/v1/call/"+address+"/get", "", "Meridian-Call", identity, "Authorization", "Bearer "+own); body != want {
			t.Errorf("a token for %s is told %s", address, body)
		}
		if _, body := u.post("/v1/call/"+address+"/get", "", "Meridian-Call", identity); body != want {
			u.contains(body, "used this lease for another instance")
			refused++
		}
	}
	if refused < keeperInstances-4 {
		t.Errorf("one lease has served %d instances of 4 partitions", keeperInstances-refused)
	}
}

func TestAClassIsRestoredAndRevived(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newKeeperUser(t)
	u.run("deploy ./keeper/v1 --class box --partitions 4")
	u.fillKeepers("box", "")
	u.run("upgrade ./keeper/v2 --class box --migrate rename")
	u.run("backup backups")
	u.run("down")
	u.must(os.Rename(u.gridDir(), filepath.Join(u.home, "lost")))
	u.run("restore backups --port 0")
	u.expectKeepers("box", " migrated")
	u.run("backup again")
	u.fault("kill", "1")
	u.mentions("revive 1 again --yes", "Revived 2 services")
	u.run("revive 1 --resume")
	u.expectKeepers("box", " migrated")
	for i := range keeperInstances {
		u.mentions(fmt.Sprint("inspect box@k", i), "1 timer")
		u.run("call box@k%d destroy", i)
		u.mentions(fmt.Sprint("inspect box@k", i), "0 keys", "0 timers")
	}
}

func TestOneUpgradeMakesARevivedClassWhole(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newKeeperUser(t)
	v2, err := os.ReadFile("testdata/keeper/v2/main.go")
	u.must(err)
	const shout = `sdk.Migrations{"shout": func(c *sdk.Context) error { text, _ := c.Get("new"); c.Put("new", append(text, '!')); return nil }, `
	u.must(os.Mkdir(filepath.Join(u.home, "keeper/v3"), 0o700))
	u.must(os.WriteFile(filepath.Join(u.home, "keeper/v3/main.go"), []byte(strings.Replace(string(v2), "sdk.Migrations{", shout, 1)), 0o600))
	for _, class := range []string{"box", "bag"} {
		u.run("deploy ./keeper/v1 --class %s --partitions 4", class)
		u.fillKeepers(class, "")
	}
	u.run("backup backups")
	u.run("deploy ./keeper/v1 --class young --partitions 4")
	for _, class := range []string{"box", "bag", "young"} {
		u.run("upgrade ./keeper/v2 --class %s --migrate rename", class)
		u.run("upgrade ./keeper/v3 --class %s --migrate shout", class)
	}
	u.fault("kill", "1")
	u.mentions("revive 1 backups --yes --resume", "Resumed 6 services")
	u.fillKeepers("young", "") // it is not in the backup, so its revived partitions begin empty, with the latest code
	for range 2 {
		u.run("upgrade ./keeper/v3 --class box --migrate shout")
		u.run("upgrade ./keeper/v3 --class bag")
		u.run("upgrade ./keeper/v3 --class young --migrate shout")
		u.expectKeepers("box", " migrated!")
		u.expectKeepers("bag", " migrated!")
		u.expectKeepers("young", "")
	}
}

func TestAClassInRust(t *testing.T) {
	t.Parallel()
	module := rustbuild.Service(t, "keeper", "testdata/keeper/keeper.rs")
	u := newKeeperUser(t)
	u.run("deploy %s --class box --partitions 1", module)
	u.prints("call box@a set x", "a:x")
	u.prints("call box@b get", "b:")
	u.prints("call box@a destroy", "a:")
}

func TestTheTypeScriptClientCallsInstances(t *testing.T) {
	if _, err := exec.LookPath("tsc"); err != nil {
		t.Skip("tsc is not on PATH")
	}
	t.Parallel()
	u := newKeeperUser(t)
	u.run("deploy ./examples/counter --class sum --partitions 2")
	m := u.manifest()
	run := `tsc -p ../../../client/typescript --outDir "$0" && cp ../../../client/typescript/package.json testdata/keeper/instances.mjs "$0" && node "$0/instances.mjs" "$1" "$2"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", run, t.TempDir(), m.Gateways[0], m.Token).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestCallsToManyInstancesLeaveFewSessions(t *testing.T) {
	t.Parallel()
	const instances, sessionBytes = 300, 128
	u := newKeeperUser(t)
	u.run("deploy ./examples/counter --class sum --partitions 2")
	m := u.manifest()
	c, err := client.Dial(t.Context(), client.Config{Gateways: m.Gateways, Token: m.Token})
	u.must(err)
	defer c.Close()
	for i := range instances {
		address := fmt.Sprint("sum@", i)
		reply, err := c.NewSession().Call(t.Context(), address, "add", fmt.Append(nil, i))
		_, overHTTP := u.post("/v1/call/"+address+"/add", "1")
		if u.must(err); string(reply.Body) != fmt.Sprint(i) || overHTTP != fmt.Sprint(i+1) {
			t.Fatalf("%s replies %s, and then %s", address, reply.Body, overHTTP)
		}
	}
	u.waitUntil("both partitions say what they hold", func() bool {
		top, err := c.Grid().Top(t.Context(), connect.NewRequest(&apiv1.TopRequest{Addresses: []string{"sum"}}))
		u.must(err)
		for _, s := range top.Msg.Services {
			if held := s.RecordMemory.GetHeld(); held > 10*sessionBytes {
				t.Fatalf("%s holds %d bytes of records", s.Address, held)
			}
		}
		return len(top.Msg.Services) == 2
	})
}

// P4314.
func TestARevivedClassIsUpgradedAndExportedBeforeItsResume(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newKeeperUser(t)
	u.run("deploy ./keeper/v1 --class box --partitions 4")
	u.fillKeepers("box", "")
	u.run("backup backups")
	u.run("upgrade ./keeper/v2 --class box --migrate rename")
	u.fault("kill", "1")
	u.run("revive 1 backups --yes")
	u.fails("export box box.export --data-only", "meridian upgrade --class")
	u.run("upgrade ./keeper/v2 --class box")
	u.run("export box box.export --data-only")
	u.run("import box.export --address copy")
	u.expectKeepers("copy", " migrated")
	u.mentions("revive 1 --resume --address box", "Resumed 2 services")
	u.expectKeepers("box", " migrated")
}
