//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/sandbox/guestbuild"
)

// groups is the fewest with which a call can cross groups, and a service can move.
const groups = 2

// A build is a folder with Meridian's program and the modules, made from the checkout.
type build string

func (b build) binary() string            { return filepath.Join(string(b), "meridian") }
func (b build) module(name string) string { return filepath.Join(string(b), name+".wasm") }

func (b build) make(ctx context.Context) error {
	root, err := output(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "meridian")
	if err != nil {
		return err
	}
	for _, dir := range []string{"examples/counter", "tools/peer/relay", "tools/peer/chores"} {
		code, err := guestbuild.Dir(ctx, filepath.Join(strings.TrimSpace(root), dir))
		if err != nil {
			return err
		}
		if err := os.WriteFile(b.module(filepath.Base(dir)), code, 0o600); err != nil {
			return err
		}
	}
	if err := b.makeTypeScript(ctx, strings.TrimSpace(root)); err != nil {
		return err
	}
	_, err = output(ctx, "go", "build", "-o", b.binary(), "meridian/cmd/meridian")
	return err
}

// meridian is a local grid with its defaults, but for the counts.
type meridian struct {
	build
	dir      string
	manifest *localgrid.Manifest
	client   *client.Client
}

func startMeridian(ctx context.Context, s *site, b build) (_ system, err error) {
	m := &meridian{build: b, dir: filepath.Join(s.dir, "grid")}
	err = s.start("up", nil, b.binary(), "up", "--dir", m.dir, "--port", "0",
		"--groups", strconv.Itoa(groups), "--replicas", strconv.Itoa(replicas))
	if err != nil {
		return nil, err
	}
	err = await(ctx, func() error {
		if said, _ := os.ReadFile(filepath.Join(s.dir, "up.log")); !strings.Contains(string(said), "is ready") {
			return fmt.Errorf("the grid is not ready: %s", said)
		}
		m.manifest, err = localgrid.ReadManifest(m.dir)
		return err
	})
	if err != nil {
		return nil, err
	}
	if m.client, err = client.Dial(ctx, client.Config{Gateways: m.manifest.Gateways, Token: m.manifest.Token}); err != nil {
		return nil, err
	}
	// Each relay is on another group than its counter.
	if err = m.deploy(ctx, "counter", counterAddress, 0); err == nil {
		err = m.deploy(ctx, "relay", relayAddress, 1)
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func counterAddress(key int) string { return "counter-" + strconv.Itoa(key) }
func relayAddress(key int) string   { return "relay-" + strconv.Itoa(key) }

func (m *meridian) deploy(ctx context.Context, module string, address func(int) string, firstGroup int) error {
	code, err := os.ReadFile(m.module(module))
	if err != nil {
		return err
	}
	request := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}}
	for key := range keys {
		request.Services = append(request.Services,
			&apiv1.NewService{Address: address(key), Group: new(uint32((firstGroup + key) % groups))})
	}
	_, err = m.client.Grid().Deploy(ctx, connect.NewRequest(request))
	return err
}

func (c call) inMeridian() (address, method, body string) {
	switch c.do {
	case relay:
		return relayAddress(c.key), "pass", counterAddress(c.key)
	case get:
		return counterAddress(c.key), "get", ""
	}
	return counterAddress(c.key), "add", "1"
}

func (m *meridian) http() door {
	var hosts []string
	for _, url := range m.manifest.Gateways {
		hosts = append(hosts, strings.TrimPrefix(url, "http://"))
	}
	authorization := "Authorization: Bearer " + m.manifest.Token + "\r\n"
	return httpDoor(hosts, func(c call) (path, headers, body string) {
		address, method, body := c.inMeridian()
		if headers = authorization; c.number != 0 {
			headers += fmt.Sprintf("Meridian-Call: peer/%d/%d\r\n", c.number, c.firstSent.UnixMilli())
		}
		return "/v1/call/" + address + "/" + method, headers, body
	})
}

// pipelined is the door of the Go client, whose callers share a session and its connection.
func (m *meridian) pipelined() door { return func(int) line { return clientLine{m.client} } }

type clientLine struct{ *client.Client }

func (l clientLine) call(ctx context.Context, c call) ([]byte, error) {
	address, method, body := c.inMeridian()
	reply, err := l.Call(ctx, address, method, []byte(body))
	return reply.Body, err
}

func (clientLine) close() {}

func (m *meridian) move(ctx context.Context, side int) error {
	if _, err := output(ctx, m.binary(), "move", counterAddress(0), "--to", strconv.Itoa(side), "--dir", m.dir); err != nil {
		return err
	}
	where, err := m.client.Grid().Where(ctx, connect.NewRequest(&apiv1.WhereRequest{Address: counterAddress(0)}))
	if err == nil && int(where.Msg.Group) != side {
		return fmt.Errorf("the counter is on group %d after a move to %d", where.Msg.Group, side)
	}
	return err
}

func (m *meridian) close() { m.client.Close() }
