package e2e

import (
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

func TestAnOperatorsImportKeepsTheOwner(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	gridtest.StartWarm(t, localgrid.Options{Dir: u.gridDir(), Groups: 1, Replicas: 1})
	asShop, asBank := " --token "+u.run("token create shop --role deploy"), " --token "+u.run("token create bank --role deploy")
	u.run("deploy examples/c-greeter/greeter.wasm --address door%s", asShop)
	u.run("export door door.export")

	u.mentions("import door.export --address restored", `belongs to "shop"`)
	u.mentions("import door.export --address restored", `belongs to "shop"`) // it can be run again
	u.fails("delete restored"+asBank, "only the subject")
	u.run("upgrade examples/c-greeter/greeter.wasm --address restored%s", asShop)

	u.mentions("import door.export --address given --owner bank", `belongs to "bank"`)
	u.fails("export given given.export"+asShop, "only the subject")
	u.run("export given given.export%s", asBank)

	u.fails("import door.export --address taken --owner shop"+asBank, "only an operator")
	u.mentions("import door.export --address taken"+asBank, `belongs to "bank"`)
	u.fails("export taken taken.export"+asShop, "only the subject")
}
