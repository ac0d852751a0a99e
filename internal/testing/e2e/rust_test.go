package e2e

import (
	"testing"

	"meridian/internal/testing/rustbuild"
)

func TestTheRustExampleRuns(t *testing.T) {
	module := rustbuild.Service(t, "reminders", "../../../examples/rust-reminders/src/lib.rs")
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy %s --address home --group 0", module)
	u.run("deploy %s --address work --group 1", module)
	for _, call := range []string{"note milk", "note bread", "note tea", "forget tea"} {
		u.run("call home %s", call)
	}
	response, _ := u.post("/v1/call/home/remind", "10 eggs")
	u.contains(response.Status, "200")
	u.shows("call work list-of home", "bread,eggs,milk")
	u.mentions("call home author milk", "operator")
	u.fails("call home author tea", "panic", "there is no such note")
	u.fails("call work list-of nowhere", "unknown address")
	u.fails("call home due forged", "unknown method")
	u.fails("upgrade "+module+" --address home --migrate note", "nothing was changed", "unknown method")
	u.run("upgrade %s --address home --migrate welcome", module)
	u.prints("call home author welcome", "an upgrade")
	u.mentions("logs home", "there is no such note", "call author:   in ", "reminders")
}
