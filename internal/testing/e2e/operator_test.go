package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"meridian/client"
)

type move struct {
	ID            int
	Phase         string
	Paused        bool
	Bytes, Copied int
	RateLimit     int    `json:"rate_limit"`
	WaitingFor    string `json:"waiting_for"`
	Receipt       *struct{ Digest string }
}

type order struct {
	Order    int
	Repeated bool
	Moves    []move
}

type place struct{ Group, Epoch, Version int }

func (u user) isOn(address string, group int) {
	u.Helper()
	if at := decoded[place](u, "where %s", address); at.Group != group {
		u.Fatalf("%s is on group %d, not %d", address, at.Group, group)
	}
}

// keepCounting adds 1 to a counter again and again until the test ends, and checks every total.
func (u user) keepCounting(address string) {
	m := u.manifest()
	c, err := client.Dial(u.Context(), client.Config{Gateways: m.Gateways, Token: m.Token, Timeout: waitLimit})
	u.must(err)
	var counting sync.WaitGroup
	counting.Go(func() {
		for total := 1; u.Context().Err() == nil; total++ {
			reply, err := c.Call(u.Context(), address, "add", []byte("1"))
			if context.Cause(u.Context()) == nil && (err != nil || string(reply.Body) != strconv.Itoa(total)) {
				u.Errorf("call %d to %s ended with %q, %v", total, address, reply.Body, err)
				return
			}
		}
	})
	u.Cleanup(func() {
		counting.Wait()
		c.Close()
	})
}

func TestAnOperatorsDay(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 3 --replicas 3 --port 0")
	u.run("deploy hoard --address busy,big --group 0")
	u.run("deploy hoard --address other --group 1")
	for i := range 32 {
		u.run("call big fill %d", i)
	}
	u.keepCounting("busy")

	u.step("see", see)
	u.step("move and swap", moveAndSwap)
	u.step("plan", plan)
	u.step("steer and cancel", steerAndCancel)
	u.step("export and import", exportAndImport)
	u.step("keep out", keepOut)
	u.step("drain and retire", drainAndRetire)
}

func see(u user) {
	u.waitUntil("top shows the calls", func() bool {
		top := decoded[struct{ Services []struct{ Address string } }](u, "top --by calls")
		return len(top.Services) > 0 && top.Services[0].Address == "busy"
	})
	u.shows("top --by bytes --limit 1", "big")
	u.shows("status", "healthy", "3 services")
	u.mentions("services b", "big", "busy")
	u.mentions("__complete move b", "big", "busy")
	u.mentions("__complete move busy --to 1", "1\t1 service")
}

func moveAndSwap(u user) {
	before := decoded[place](u, "where busy")
	first := decoded[order](u, "move busy --to 2 --key monday")
	if m := first.Moves[0]; m.Phase != "done" || m.Receipt == nil {
		u.Fatalf("the move ended as %+v", m)
	}
	u.mentions(fmt.Sprint("moves ", first.Moves[0].ID), "Timeline", "committed", "Receipt", first.Moves[0].Receipt.Digest)
	u.fails(fmt.Sprint("cancel ", first.Moves[0].ID), "--back")

	u.mentions("swap busy other", "2 done")
	u.isOn("other", 2)
	if again := decoded[order](u, "move busy --to 2 --key monday"); !again.Repeated || again.Order != first.Order {
		u.Fatalf("an order that was given again came back as %+v", again)
	}
	if now := decoded[place](u, "where busy"); now.Group != 1 || now.Epoch != 3 {
		u.Fatalf("after two moves busy is at %+v", now)
	}
	if then := decoded[place](u, "where busy --at-version %d", before.Version); then != before {
		u.Fatalf("the table's history has %+v for %+v", then, before)
	}
}

func plan(u user) {
	u.mentions("move big other --to 1 --save plan.toml", "2 moves would copy")
	u.isOn("big", 0)
	u.run("move other --to 0")
	u.fails("move --plan plan.toml", "other", "Nothing was moved")
	u.isOn("big", 0)

	u.run("move other --to 2")
	applied := decoded[order](u, "move --plan plan.toml")
	u.isOn("big", 1)
	u.prints("move --plan plan.toml", "Nothing to move.")
	u.run("move --back %d", applied.Order)
	u.isOn("big", 0)
	u.isOn("other", 2)

	u.run("pin busy")
	u.prints("move --from 1 --busiest 1 --dry-run", "Nothing to move.")
	u.run("unpin busy")
	u.mentions("move --from 1 --busiest 1 --dry-run", "busy")
	u.run("rebalance")
	u.mentions("autopilot", "off")
}

func steerAndCancel(u user) {
	slow := func() int { return decoded[order](u, "move big --to 2 --rate 16KiB --no-wait").Moves[0].ID }
	id := slow()
	u.waitUntil("the copy has begun", func() bool { return decoded[move](u, "moves %d", id).Phase == "copying" })
	u.fails("move big --to 1", "refused", "big")
	u.mentions(fmt.Sprint("cancel ", id), "aborted")
	u.fails(fmt.Sprintf("moves %d --wait", id), "aborted")
	u.isOn("big", 0)

	id = slow()
	u.run("pause %d", id)
	u.run("pace %d --rate 100MiB", id)
	if m := decoded[move](u, "moves %d", id); !m.Paused || m.RateLimit != 100<<20 || m.WaitingFor == "" {
		u.Fatalf("a paused move is shown as %+v", m)
	}
	u.run("resume %d", id)
	u.mentions(fmt.Sprintf("moves %d --wait", id), "done")
	u.isOn("big", 2)
	u.prints("call big count 31", "64")
}

func exportAndImport(u user) {
	type contents struct {
		Digest string
		Keys   int
	}
	original := decoded[contents](u, "export big big.export")
	u.run("export busy busy.export") // in the middle of its calls

	whole, err := os.ReadFile(filepath.Join(u.home, "big.export"))
	u.must(err)
	whole[len(whole)/2]++
	u.must(os.WriteFile(filepath.Join(u.home, "damaged.export"), whole, 0o600))
	u.fails("import damaged.export --address twin", "checksum")
	u.fails("import big.export", "big")

	u.mentions("import big.export --address twin", original.Digest)
	u.prints("call twin count 31", "64")
	if twin := decoded[contents](u, "export twin twin.export"); twin != original || twin.Keys != 32*64 {
		u.Fatalf("%+v was imported as %+v", original, twin)
	}
}

func keepOut(u user) {
	issued := decoded[struct {
		Secret string
		Token  struct{ ID string }
	}](u, "token create ana --role view")
	as := fmt.Sprintf(" --endpoint %s --token %s", u.manifest().Gateways[0], issued.Secret)
	u.run("status%s", as)
	u.fails("move busy --to 0"+as, "operate", "role")
	u.mentions("token list", issued.Token.ID, "ana")
	u.run("token revoke %s", issued.Token.ID)
	u.waitUntil("the token is refused", func() bool {
		_, stderr, err := u.try(nil, "status"+as)
		return err != nil && strings.Contains(stderr, "revoked")
	})
	u.mentions("audit", "deploy", "order", "cancel", "ana")
}

func drainAndRetire(u user) {
	u.fails("retire 1", "drain")
	u.mentions("drain 1 --dry-run", "busy")
	u.mentions("drain 1", "safe to retire")
	u.fails("move busy --to 1", "drain")
	u.run("retire 1")
	u.fault("kill", "1")
	u.run("call busy get")
}
