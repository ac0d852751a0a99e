package gateway

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/identity/token"
)

// An echoer makes one call of the method "echo", and returns the size of its reply.
type echoer func(body []byte) (int, error)

func newEchoer(b *testing.B, protocol string) echoer {
	g := newTestGrid(b)
	url, authorization := g.open(0, Config{}).url, "Bearer "+g.token(token.Claims{Role: token.Call})
	transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: 256}
	transport.Protocols.SetUnencryptedHTTP2(protocol == "grpc")
	transport.Protocols.SetHTTP1(protocol != "grpc")
	b.Cleanup(transport.CloseIdleConnections)
	switch protocol {
	case "http":
		return func(body []byte) (int, error) {
			r, _ := http.NewRequest(http.MethodPost, url+callPath+"s/echo", bytes.NewReader(body))
			r.Header.Set("Authorization", authorization)
			response, err := transport.RoundTrip(r)
			if err != nil {
				return 0, err
			}
			defer response.Body.Close()
			n, err := io.Copy(io.Discard, response.Body)
			return int(n), err
		}
	case "grpc":
		api := apiv1connect.NewGridClient(&http.Client{Transport: transport}, url, connect.WithGRPC())
		return func(body []byte) (int, error) {
			r := connect.NewRequest(&apiv1.CallRequest{Address: "s", Method: "echo", Body: body})
			r.Header().Set("Authorization", authorization)
			response, err := api.Call(b.Context(), r)
			if err != nil {
				return 0, err
			}
			return len(response.Msg.Body), nil
		}
	}
	c := g.client(client.Config{Gateways: []string{url}})
	return func(body []byte) (int, error) {
		reply, err := c.Call(b.Context(), "s", "echo", body)
		return len(reply.Body), err
	}
}

// BenchmarkSizes echoes random bodies, 32 at a time, in each protocol. The CPU is that of client, gateway and scripted group together.
func BenchmarkSizes(b *testing.B) {
	for _, protocol := range []string{"client", "http", "grpc"} {
		for _, size := range []int{32, 1 << 10, 16 << 10, 128 << 10, 1 << 20} {
			b.Run(fmt.Sprintf("%s/%d", protocol, size), func(b *testing.B) {
				slack := make([]byte, 256<<20) // a real gateway allows as much garbage
				defer runtime.KeepAlive(slack)
				echo, body := newEchoer(b, protocol), make([]byte, size)
				rand.Read(body)
				b.ReportAllocs()
				b.SetParallelism(max(1, 32/runtime.GOMAXPROCS(0)))
				b.ResetTimer()
				before := cpuTime()
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						if n, err := echo(body); err != nil || n != size {
							b.Error(n, err)
							return
						}
					}
				})
				b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
