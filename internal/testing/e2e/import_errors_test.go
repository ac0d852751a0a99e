//go:build slow

package e2e

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/archive"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

func TestAnImportThatChangesSomethingSaysSo(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	g := gridtest.Start(t, localgrid.Options{Dir: u.gridDir(), Groups: 1, Replicas: 3})
	u.run("deploy examples/counter --address visits")
	u.prints("call visits add 5", "5")
	u.run("export visits visits.export")
	file, err := os.Open(filepath.Join(u.home, "visits.export"))
	u.must(err)
	defer file.Close()
	var page []byte
	summary, err := archive.Read(bufio.NewReader(file), func(p []byte) error { page = slices.Clone(p); return nil })
	u.must(err)
	api := u.dialGrid().Grid()
	_, err = api.Deploy(u.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module:   &apiv1.Module{Code: summary.Head.Module.Code},
		Services: []*apiv1.NewService{{Address: "twin", Importing: true, Export: summary.Key("twin")}, {Address: "other", Importing: true}},
	}))
	u.must(err)
	send := func(ctx context.Context, r *apiv1.ImportRequest) error {
		_, err := api.Import(ctx, connect.NewRequest(r))
		return err
	}
	digest := summary.End.Digest

	if send(u.Context(), &apiv1.ImportRequest{Address: "other", Page: page, Digest: new(digest + 1)}) == nil {
		u.Error("a wrong digest was taken")
	}
	if send(u.Context(), &apiv1.ImportRequest{Address: "other", Digest: &digest}) == nil {
		u.Error("a request that was refused has written its page")
	}

	// The request may open the service once the group wakes, when its sender has gone.
	u.must(send(u.Context(), &apiv1.ImportRequest{Address: "twin", Page: page}))
	u.toEach(g.Group(0), (*localgrid.Node).Pause)
	defer u.toEach(g.Group(0), (*localgrid.Node).Resume)
	go send(u.Context(), &apiv1.ImportRequest{Address: "twin", Digest: &digest})
	u.waitUntil("the import is in the audit trail", func() bool {
		trail, err := api.Audit(u.Context(), connect.NewRequest(new(apiv1.AuditRequest)))
		return err == nil && slices.ContainsFunc(trail.Msg.Records, func(r *apiv1.AuditRecord) bool {
			return r.Action == "import" && r.Detail == "twin"
		})
	})
}
