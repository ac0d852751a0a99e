//go:build slow

package misuse

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"
)

// tinyHeaders returns 19 KB of headers with different names. Each takes twenty times its size once it has been read.
func tinyHeaders() string {
	var headers strings.Builder
	for i := int64(0); headers.Len() < 19_000; i++ {
		headers.WriteString(strconv.FormatInt(i, 36) + ":\n")
	}
	return headers.String()
}

// say opens a connection that lasts until the load ends, and reads nothing from it.
func (s *site) say(text string) {
	conn, err := net.Dial("tcp", s.address())
	if s.load.Err() == nil {
		s.must(err)
		context.AfterFunc(s.load, func() { conn.Close() })
		io.WriteString(conn, text)
	}
}

// servesOthers waits for the gateway to catch up with an attack. Its memory is judged by spareTheMachine.
func (s *site) servesOthers() {
	if s.wait(2 * time.Second); !s.Failed() {
		s.await("another's call is served", func() bool {
			status, _ := s.post(s.Context(), s.grid.Token(), "/v1/call/far/count", nil)
			return status == http.StatusOK
		})
	}
	s.Log(s.peaks())
}

func TestTinyHeadersDoNotTakeAGatewaysMemory(t *testing.T) {
	const connections = 8000
	unfinished := "GET /healthz HTTP/1.1\nHost: grid\n" + tinyHeaders()
	for name, request := range map[string]func(token string) string{
		"of a stranger": func(string) string { return unfinished },
		"after a token": func(token string) string {
			return fmt.Sprintf("GET /v1/call/calm/count HTTP/1.1\nHost: grid\nAuthorization: Bearer %s\n\n%s", token, unfinished)
		},
		"of a call": func(token string) string {
			return fmt.Sprintf("POST /v1/call/calm/count HTTP/1.1\nHost: grid\nAuthorization: Bearer %s\nContent-Length: 1\n%s\n", token, tinyHeaders())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := openWith(t, 1)
			text := request(s.token("mallory", "call"))
			for i := 0; i < connections && s.load.Err() == nil; i++ {
				s.say(text)
			}
			s.servesOthers()
		})
	}
}

// Each connection shows a token once, and then sends requests that the server of HTTP/2 answers by itself.
func TestMalformedRequestsAfterATokenDoNotTakeAGatewaysMemory(t *testing.T) {
	const settings, headers, endOfBoth = 4, 1, 5
	s := openWith(t, 1)
	request := "\x82\x86\x01\x01g\x04\x0c/v1/call/a/b"
	bearer := "Bearer " + s.token("mallory", "call")
	shown := binary.AppendUvarint([]byte(request+"\x00\x0dauthorization\x7f"), uint64(len(bearer)-0x7f))
	out := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settings, 0, 0, []byte{0, 4, 0, 0, 0, 0})...)
	out = append(out, frame(headers, endOfBoth, 1, append(shown, bearer...))...)
	for stream := range uint32(99) {
		out = append(out, frame(headers, endOfBoth, 2*stream+3, []byte(request+"\x00\x02te\x01x"))...)
	}
	for i := 0; i < 2500 && s.load.Err() == nil; i++ {
		s.say(string(out))
		s.wait(2 * time.Millisecond)
	}
	s.servesOthers()
}
