package console_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

func TestTheConsoleWorksWithAGatewaysOwnTLS(t *testing.T) {
	t.Parallel()
	d := desk{page: page{T: t}}
	d.grid, d.api = d.startGrid(3)
	d.deployGreeters(d.api, "door")
	id, address := grid.NodeID{Group: grid.Gateways}, strings.TrimPrefix(d.grid.Gateways()[0], "http://")
	host, _, _ := net.SplitHostPort(address)

	secret, err := os.ReadFile(filepath.Join(d.grid.Dir(), "authority", "authority.pem"))
	d.must(err)
	authority, err := pki.ParseAuthority(secret)
	d.must(err)
	pem, err := authority.IssuePublic(host)
	d.must(err)
	pair, err := tls.X509KeyPair(pem, pem)
	d.must(err)
	plan, err := provision.Open(d.grid.Dir())
	d.must(err)
	folder := plan.Folder(id)
	config, err := folder.Config()
	d.must(err)
	config.PublicCertificate, config.PublicKey = "public.pem", "public.pem"
	d.must(topology.WriteFile(folder.Path("public.pem"), pem))
	d.must(topology.WriteJSON(folder.Path(topology.ConfigFile), config))
	d.must(d.grid.Node(id).Kill())
	d.must(d.grid.Node(id).Restart())
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if c, err := net.Dial("tcp", address); err == nil {
			c.Close()
			break
		} else if time.Since(began) > waitLimit {
			t.Fatal(err)
		}
	}

	d.page = openBrowser(t, trusting(pair.Leaf))
	d.signIn("https://"+address, d.grid.Token())
	d.preview("door")
	d.click("#apply")
	d.shows("#moves", "1 done")
}
