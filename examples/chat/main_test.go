package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"meridian/examples/local"
	"meridian/internal/testing/browser"
	"meridian/internal/testing/slow"
)

type visitor struct{ browser.Page }

func join(p browser.Page, address, name, room string) visitor {
	p.Do(chromedp.Navigate(address))
	// It counts the tokens that the page asks for.
	p.Until(`window.signIns = 0, window.fetch = ((fetch) => (url, options) => (signIns += url.startsWith("/sign-in"), fetch(url, options)))(fetch.bind(window))`)
	p.Until(fmt.Sprintf(`document.querySelector("#name").value = %q, document.querySelector("#room").value = %q`, name, room))
	p.Click("#join button")
	p.Shows("h1", name+" in "+room)
	return visitor{p}
}

func (v visitor) says(text string) {
	v.Until(fmt.Sprintf(`document.querySelector("#text").value = %q`, text))
	v.Click("#post button")
}

func (v visitor) sees(lines ...string) {
	v.Helper()
	v.Until(fmt.Sprintf(`[...document.querySelectorAll("li")].map((li) => li.textContent).join("|") === %q`, strings.Join(lines, "|")))
}

func TestPeopleChatInABrowserThroughMovesAndNewTokens(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	windows := []browser.Page{browser.Open(t), browser.Open(t)}
	err := run(t.Context(), t.Output(), 8*time.Second, func(address string, g *local.Grid) {
		ann, bob := join(windows[0], address, "ann", "cats"), join(windows[1], address, "bob", "cats")
		var said []string
		talk := func(who visitor, name, text string) {
			t.Helper()
			who.says(text)
			said = append(said, name+": "+text)
			ann.sees(said...)
			bob.sees(said...)
		}
		talk(ann, "ann", "héllo <img src=x>")
		for _, group := range []string{"0", "1"} { // the room is on one of them
			ann.Must(g.Run(t.Context(), "drain "+group, "drain --undo "+group))
			talk(bob, "bob", "group "+group+" is empty")
		}
		bob.Until(`signIns > 1`)
		talk(ann, "ann", "with new tokens")

		join(windows[1], address, "cat", "cats").sees(said...)
		dan := join(windows[1], address, "dan", "dogs")
		dan.says("woof")
		dan.sees("dan: woof")
		ann.sees(said...)
		checkThatATokenIsForOneRoom(t, address)
	})
	if err != nil {
		t.Error(err)
	}
}

func checkThatATokenIsForOneRoom(t *testing.T, address string) {
	var pass struct{ Gateway, Token string }
	response, err := http.Post(address+"/sign-in?name=eve&room=dogs", "", nil)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&pass)
	}
	if err == nil {
		response, err = http.Get(pass.Gateway + "/v1/subscribe/chat:room@cats/messages?access_token=" + pass.Token)
	}
	if err != nil {
		t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusForbidden {
		t.Error(response.Status)
	}
}
