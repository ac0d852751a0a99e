//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// A kind is one sort of call to Meridian alone, so that the dearest can be found.
type kind struct {
	name    string
	send    sender // nil for the TypeScript client, which only echoes
	callers int
	data    *dataset // that it needs, if any
	// draw returns a call, and the reply that it must get.
	draw func(r *rand.Rand) (address, method string, body, reply []byte)
}

type sender func(ctx context.Context, address, method string, body []byte) (reply []byte, err error)

func choresAddress(key int) string { return "chores-" + strconv.Itoa(key) }

// uneven draws a number below n, so that a tenth of them get half the calls.
func uneven(r *rand.Rand, n int) int { u := r.Float64(); return int(u * u * u * float64(n)) }

// A dataset is the same values in each of several services of one group.
type dataset struct {
	first, services, keys, valueBytes int
	noise                             []byte
	loaded                            bool
}

const scanKeys = 100

func (d *dataset) address(service int) string { return choresAddress(d.first + groups*service) }

func keyOf(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }

func (d *dataset) appendValue(b []byte, i int) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(i)), d.noise[i*1031%(len(d.noise)-d.valueBytes):][:d.valueBytes-4]...)
}

func (d *dataset) writing(from, to int) []byte {
	body := binary.BigEndian.AppendUint16(nil, uint16(d.valueBytes))
	for i := from; i < to; i++ {
		body = d.appendValue(body, i)
	}
	return body
}

func (d *dataset) load(ctx context.Context, send sender) error {
	const batch = 250
	var all errgroup.Group
	for service := range d.services {
		all.Go(func() (err error) {
			for i := 0; i < d.keys && err == nil; i += batch {
				_, err = send(ctx, d.address(service), "write", d.writing(i, min(i+batch, d.keys)))
			}
			return err
		})
	}
	d.loaded = true
	return all.Wait()
}

func (d *dataset) kinds(name string, send sender, callers int) []kind {
	return []kind{
		{"read, " + name, send, callers, d, func(r *rand.Rand) (string, string, []byte, []byte) {
			i := r.IntN(d.keys)
			return d.address(uneven(r, d.services)), "read", keyOf(i), d.appendValue(nil, i)
		}},
		{"write, " + name, send, callers, d, func(r *rand.Rand) (string, string, []byte, []byte) {
			i := r.IntN(d.keys)
			return d.address(uneven(r, d.services)), "write", d.writing(i, i+1), nil
		}},
		{"scan of 100, " + name, send, callers, d, func(r *rand.Rand) (string, string, []byte, []byte) {
			from, reply, value := r.IntN(d.keys-scanKeys), make([]byte, scanKeys), []byte(nil)
			for i := range reply {
				value = d.appendValue(value[:0], from+i)
				reply[i] = value[len(value)-1]
			}
			return d.address(uneven(r, d.services)), "scan", append(keyOf(from), keyOf(from+scanKeys)...), reply
		}},
	}
}

// senders returns the three ways in, each as a Go program would use it.
func (m *meridian) senders() (pipelined, plain, grpc sender) {
	url, authorization := m.manifest.Gateways[0], "Bearer "+m.manifest.Token
	first, second := &http.Transport{MaxIdleConnsPerHost: 4096}, &http.Transport{Protocols: new(http.Protocols)}
	second.Protocols.SetUnencryptedHTTP2(true)
	api := apiv1connect.NewGridClient(&http.Client{Transport: second}, url, connect.WithGRPC())
	pipelined = func(ctx context.Context, address, method string, body []byte) ([]byte, error) {
		reply, err := m.client.Call(ctx, address, method, body)
		return reply.Body, err
	}
	plain = func(ctx context.Context, address, method string, body []byte) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/call/"+address+"/"+method, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header.Set("Authorization", authorization)
		response, err := first.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		reply := make([]byte, max(response.ContentLength, 0))
		if _, err = io.ReadFull(response.Body, reply); err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", response.Status, reply)
		}
		return reply, err
	}
	grpc = func(ctx context.Context, address, method string, body []byte) ([]byte, error) {
		request := connect.NewRequest(&apiv1.CallRequest{Address: address, Method: method, Body: body})
		request.Header().Set("Authorization", authorization)
		response, err := api.Call(ctx, request)
		if err != nil {
			return nil, err
		}
		return response.Msg.Body, nil
	}
	return pipelined, plain, grpc
}

func (m *meridian) kinds(o options) (kinds []kind) {
	noise, r := make([]byte, 4<<20), rand.New(rand.NewPCG(o.Seed, 0))
	for i := range noise {
		noise[i] = byte(r.Uint32())
	}
	echoing := func(method string, size int) func(r *rand.Rand) (string, string, []byte, []byte) {
		return func(r *rand.Rand) (string, string, []byte, []byte) {
			body := noise[r.IntN(len(noise)-size):][:size]
			return choresAddress(uneven(r, keys)), method, body, body
		}
	}
	pipelined, plain, grpc := m.senders()
	for _, size := range []int{32, 1 << 10, 16 << 10, 128 << 10, 1 << 20} {
		callers, of := min(o.Callers, 8<<20/size), fmt.Sprintf("echo of %d B, ", size)
		kinds = append(kinds, kind{of + "Go client", pipelined, callers, nil, echoing("echo", size)},
			kind{of + "HTTP", plain, callers, nil, echoing("echo", size)}, kind{of + "gRPC", grpc, callers, nil, echoing("echo", size)})
		if m.hasTypeScript() {
			kinds = append(kinds, kind{of + "TypeScript", nil, callers, nil, echoing("echo", size)})
		}
	}
	kinds = append(kinds, kind{"timer", pipelined, o.Callers, nil, echoing("remind", 32)})
	small := &dataset{first: 0, services: 32, keys: 4096, valueBytes: 128, noise: noise}
	large := &dataset{first: 1, services: 32, keys: o.LargeMiB << 10 / 32, valueBytes: 1 << 10, noise: noise}
	return append(append(kinds, small.kinds("16 MiB", pipelined, o.Callers)...), large.kinds(fmt.Sprint(o.LargeMiB, " MiB"), pipelined, o.Callers)...)
}

// timeKinds prints a row for each kind whose name matches.
func timeKinds(ctx context.Context, o options, m *meridian, s *site) error {
	wanted, err := regexp.Compile(o.kinds)
	if err != nil {
		return err
	}
	if err := m.deploy(ctx, "chores", choresAddress, 0); err != nil {
		return err
	}
	fmt.Println("| kind | callers | calls/s | p50 ms | p99 ms | CPU µs a call | cores busy | generator's |\n|---|---|---|---|---|---|---|---|")
	for _, k := range m.kinds(o) {
		if !wanted.MatchString(k.name) {
			continue
		}
		if k.data != nil && !k.data.loaded {
			if err := k.data.load(ctx, k.send); err != nil {
				return fmt.Errorf("loading for %s: %w", k.name, err)
			}
		}
		f, err := k.time(ctx, o, m, s)
		if err != nil {
			return fmt.Errorf("%s: %w", k.name, err)
		}
		fmt.Printf("| %s | %d | %.0f | %.1f | %.0f | %.0f | %.1f | %.1f |\n", k.name, f.Callers, f.PerSecond, f.P50, f.P99, f.CPU, f.Busy, f.GeneratorCPU)
	}
	return nil
}

func (k kind) time(ctx context.Context, o options, m *meridian, s *site) (figures, error) {
	loop := closedLoop{k.callers, lead, o.Duration}
	if k.send == nil {
		_, _, body, _ := k.draw(rand.New(rand.NewPCG(o.Seed, 0)))
		return m.echoFromNode(ctx, loop, len(body), s.cpu)
	}
	return loop.run(ctx, s.cpu, func(i int) (func(context.Context) error, func()) {
		r := rand.New(rand.NewPCG(o.Seed, uint64(i)+1))
		return func(ctx context.Context) error { return k.call(ctx, r) }, func() {}
	})
}

func (k kind) call(ctx context.Context, r *rand.Rand) error {
	address, method, body, want := k.draw(r)
	reply, err := k.send(ctx, address, method, body)
	if err == nil && !bytes.Equal(reply, want) {
		err = fmt.Errorf("%s has given a wrong reply to %s", address, method)
	}
	return err
}
