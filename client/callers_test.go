package client_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian/client"
)

// patience is how long a caller waits. It is less than the time for which a service keeps outcomes that nobody acknowledges.
const patience = 3 * time.Minute

type target struct{ gateway, token, address string }

// A caller makes one call in each of some sessions at once, and returns their kinds of outcome.
type caller func(t *testing.T, to target, method, body string, sessions int) []string

func atOnce(sessions int, call func() string) []string {
	kinds := make([]string, sessions)
	var all sync.WaitGroup
	for i := range kinds {
		all.Go(func() { kinds[i] = call() })
	}
	all.Wait()
	return kinds
}

func goCaller(t *testing.T, to target, method, body string, sessions int) []string {
	c, err := client.New(client.Config{Gateways: []string{to.gateway}, Token: to.token, Timeout: patience})
	if err != nil {
		return []string{err.Error()}
	}
	t.Cleanup(func() { c.Close() })
	return atOnce(sessions, func() string {
		switch _, err := c.NewSession().Call(t.Context(), to.address, method, []byte(body)); {
		case err == nil:
			return "reply"
		case errors.Is(err, client.ErrRefused):
			t.Log(err)
			return "refusal"
		default:
			return err.Error()
		}
	})
}

func typeScriptCaller(dir string) caller {
	return func(t *testing.T, to target, method, body string, sessions int) []string {
		node := exec.CommandContext(t.Context(), "node", "callers.mjs", to.gateway, to.token, to.address, method, body, fmt.Sprint(sessions), fmt.Sprint(patience.Milliseconds()))
		node.Dir = dir
		output, err := node.CombinedOutput()
		if err != nil {
			t.Error(err)
		}
		return strings.Fields(string(output))
	}
}

// post returns the kind of one request's outcome, by plain HTTP or by the API.
func (to target) post(path, body string, headers ...string) string {
	r, _ := http.NewRequest(http.MethodPost, to.gateway+path, strings.NewReader(body))
	r.Close = true
	headers = append(headers, "Authorization", "Bearer "+to.token, "Meridian-Timeout", fmt.Sprint(patience.Milliseconds()))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return "broken"
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	problem := struct{ Kind string }{response.Header.Get("Meridian-Kind")}
	if err != nil {
		return "broken"
	} else if response.StatusCode == http.StatusOK {
		return "reply"
	}
	json.Unmarshal(text, &problem)
	return problem.Kind
}

func plainCaller(_ *testing.T, to target, method, body string, sessions int) []string {
	return atOnce(sessions, func() string { return to.post("/v1/call/"+to.address+"/"+method, body) })
}

// byHand resends a call once if its connection breaks, and then acknowledges it.
func byHand(send func(to target, method, body, session string, stamp int64, received string) string) caller {
	return func(_ *testing.T, to target, method, body string, sessions int) []string {
		return atOnce(sessions, func() string {
			session, stamp := rand.Text(), time.Now().UnixMilli()
			kind := send(to, method, body, session, stamp, "0")
			if kind == "broken" {
				kind = send(to, method, body, session, stamp, "0")
			}
			if kind == "reply" {
				send(to, method, "", session, 0, "1")
			}
			return kind
		})
	}
}

var httpCaller = byHand(func(to target, method, body, session string, stamp int64, received string) string {
	return to.post("/v1/call/"+to.address+"/"+method, body, "Meridian-Call", fmt.Sprint(session, "/1/", stamp), "Meridian-Received", received)
})

var apiCaller = byHand(func(to target, method, body, session string, stamp int64, received string) string {
	request, _ := json.Marshal(map[string]any{
		"address": to.address, "method": method, "body": []byte(body), "identity": map[string]any{"session": session, "number": 1, "first_sent_unix_ms": stamp},
	})
	return to.post("/meridian.v1.Grid/Call", string(request), "Content-Type", "application/json", "Meridian-Received", received)
})
