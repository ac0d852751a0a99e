// Chat runs the example: a local grid with a ./room for each name, and a web server that gives out the page and its users' tokens.
// Browsers then talk straight to the grid. Open the address that it prints in two windows.
//
//	go run ./examples/chat
package main

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"time"

	"meridian/client"
	"meridian/examples/local"
)

//go:embed index.html chat.js
var page embed.FS

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	err := run(ctx, os.Stdout, 10*time.Minute, func(address string, g *local.Grid) {
		fmt.Printf("\nOpen %s in two windows. Ctrl-C stops it all. Meanwhile, try:\n", address)
		fmt.Printf("  cd %s && ./meridian listen chat:room@lobby messages --dir grid\n", g.Dir)
		<-ctx.Done()
	})
	if err != nil {
		fmt.Fprintln(os.Stderr, "chat:", err)
		os.Exit(1)
	}
}

// run serves the chat until use returns.
func run(ctx context.Context, out io.Writer, tokenLife time.Duration, use func(address string, g *local.Grid)) (err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	origin := "http://" + listener.Addr().String()

	g, err := local.Up(ctx, out, "--groups 2 --replicas 3")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.Close()) }()
	if err := g.Build(ctx, "room.wasm", "meridian/examples/chat/room"); err != nil {
		return err
	}
	if err := g.Run(ctx,
		"tenant create chat --origins "+origin,
		"deploy room.wasm --class chat:room --partitions 8",
		"user-key create users.pem --tenant chat",
	); err != nil {
		return err
	}
	desk := frontDesk{tokenLife: tokenLife}
	if desk.key, err = os.ReadFile(filepath.Join(g.Dir, "users.pem")); err != nil {
		return err
	}
	if desk.gateway, err = g.Gateway(); err != nil {
		return err
	}

	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(page))
	routes.Handle("POST /sign-in", desk)
	server := &http.Server{Handler: routes}
	go server.Serve(listener)
	defer server.Close()
	use(origin, g)
	return nil
}

// A frontDesk signs a token for one user and one room. It takes anybody's word for their name: a real one would check a password.
type frontDesk struct {
	key       []byte
	gateway   string
	tokenLife time.Duration
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,32}$`)

func (d frontDesk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, room := r.URL.Query().Get("name"), r.URL.Query().Get("room")
	if !plainName.MatchString(name) || !plainName.MatchString(room) {
		http.Error(w, "Names have 1 to 32 letters, digits, _ and -.", http.StatusBadRequest)
		return
	}
	grant := client.Grant{Address: "chat:room@" + room, Methods: []string{"post"}, Topics: []string{"messages"}}
	token, err := client.SignUser(d.key, client.User{Tenant: "chat", Subject: name, Expires: time.Now().Add(d.tokenLife), Allow: []client.Grant{grant}})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	json.NewEncoder(w).Encode(map[string]string{"gateway": d.gateway, "address": grant.Address, "token": token})
}
