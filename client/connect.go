package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/identity/token"
	"meridian/internal/platform/dial"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// handshakeRoundTrips is how many a connection's handshakes may take, each as long as a silence. TLS 1.2 and the upgrade need three.
const handshakeRoundTrips = 4

// dialer is shared, so that a new client knows the addresses that an earlier one has found.
var dialer dial.Dialer

// A connection is a pipeline to one gateway.
type connection struct {
	net.Conn
	socket                 net.Conn // under any TLS
	in                     *bufio.Reader
	identity               token.Identity // of its token
	takesEras, takesDoubts bool           // an older gateway does not
	givesEras              bool           // likewise: it answers questions for them
	takesQueries           bool           // likewise
	unready                bool           // it failed /readyz as the connection was made
	rate                   int            // the token's, if it has one and the gateway says so
	roundTrip              time.Duration  // the quickest of its handshake and its pings, which pass through any proxy
	*watch
}

// Close skips TLS's farewell, which could wait on a gateway that has stopped reading.
func (c *connection) Close() error { return c.socket.Close() }

func (c *Client) connect(ctx context.Context, gateway *url.URL, silence time.Duration) (conn *connection, err error) {
	if err := c.withToken(ctx, func(token string) bool {
		conn, err = c.connectAs(ctx, token, gateway, silence)
		return hasCode(err, outcome.Unauthenticated)
	}); err != nil {
		return nil, err
	}
	return conn, err
}

func (c *Client) connectAs(ctx context.Context, secret string, gateway *url.URL, silence time.Duration) (*connection, error) {
	socket, err := dialer.Dial(ctx, net.JoinHostPort(gateway.Hostname(), cmp.Or(gateway.Port(), gateway.Scheme)), silence)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeRoundTrips*silence)
	defer cancel()
	w := &watch{silence: silence, began: time.Now(), uplink: uplinkOf(socket)}
	conn := &connection{Conn: watchedSocket{socket, w}, socket: socket, watch: w, identity: token.IdentityOf(secret)}
	if gateway.Scheme == "https" {
		config := c.tls.Clone()
		config.ServerName, config.NextProtos = gateway.Hostname(), []string{"http/1.1"}
		conn.Conn = tls.Client(conn.Conn, config)
	}
	conn.in = bufio.NewReaderSize(conn, 64<<10)
	disarm := context.AfterFunc(ctx, func() { conn.Close() })
	err = upgrade(conn, secret, gateway)
	conn.roundTrip = time.Since(w.began)
	if !disarm() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("%v: %w", gateway, err)
	}
	return conn, nil
}

func upgrade(conn *connection, token string, gateway *url.URL) error {
	target := *gateway
	target.Path = pipeline.Path
	request := &http.Request{Method: http.MethodGet, URL: &target, Header: http.Header{
		"Authorization": {"Bearer " + token},
		"Connection":    {"Upgrade"},
		"Upgrade":       {pipeline.Protocol},
	}}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(conn.in, request)
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusSwitchingProtocols && response.Header.Get("Upgrade") == pipeline.Protocol {
		conn.takesEras = response.Header.Get(pipeline.ErasHeader) != ""
		conn.givesEras = response.Header.Get(pipeline.EraQuestionsHeader) != ""
		conn.takesQueries = response.Header.Get(pipeline.QueriesHeader) != ""
		conn.takesDoubts = response.Header.Get(pipeline.DoubtsHeader) != ""
		if rate, err := strconv.ParseUint(response.Header.Get(pipeline.RateHeader), 10, 24); err == nil { // a higher one holds no call for long
			conn.rate = int(rate)
		}
		conn.unready = response.Header.Get(apiv1.UnreadyHeader) != ""
		return nil
	}
	var problem outcome.Problem
	if json.NewDecoder(io.LimitReader(response.Body, 64<<10)).Decode(&problem) == nil {
		if code, ok := outcome.Parse(problem.Code); ok && code.Kind() == outcome.Refusal {
			return newError(code, problem.Detail)
		}
	}
	return proxyError(response)
}

// failover sends the API's requests to a gateway that can be reached.
type failover struct {
	client    *Client
	routes    []*route // by gateway
	preferred atomic.Int64
}

func newFailover(c *Client) *failover {
	f := &failover{client: c}
	for range c.gateways {
		f.routes = append(f.routes, newRoute(c))
	}
	return f
}

func (f *failover) close() {
	for _, r := range f.routes {
		r.close()
	}
}

// Do implements connect.HTTPClient.
func (f *failover) Do(request *http.Request) (*http.Response, error) {
	if request.GetBody != nil { // Connect's only rewinds its one reader, which an earlier attempt may still be reading
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		request = request.Clone(request.Context())
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		if len(body) > 0 {
			request.Body, _ = request.GetBody()
		}
	}
	if request.URL.Path == apiv1connect.GridExportProcedure {
		return watchStream(request, f.client.cfg.Timeout, f.tryTokens)
	}
	return f.tryTokens(request)
}

func (f *failover) tryTokens(request *http.Request) (response *http.Response, err error) {
	var refusal *http.Response
	defer func() {
		if refusal != nil && refusal != response {
			refusal.Body.Close()
		}
	}()
	if err := f.client.withToken(request.Context(), func(token string) bool {
		if refusal != nil {
			request = request.Clone(request.Context())
			if request.Body, err = request.GetBody(); err != nil {
				response = nil
				return false
			}
		}
		if response, err = f.tryGateways(request, token); refusal == nil && err == nil && turnsTokenAway(response) && request.GetBody != nil {
			refusal = response
		}
		return refusal != nil
	}); err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return response, err
}

func (f *failover) tryGateways(request *http.Request, token string) (response *http.Response, err error) {
	gateways := f.client.gateways
	var fallback *http.Response // if no other gateway answers
	defer func() {
		if fallback != nil && fallback != response {
			fallback.Body.Close()
		}
	}()
	// Without TLS, a gateway that hangs seems to take a connection. These only read, and commands begin with them.
	path := request.URL.Path
	reads := path == apiv1connect.GridExportProcedure || path == apiv1connect.GridDirectoryProcedure || path == apiv1connect.GridStatusProcedure
	order := f.visits(reads)
	for turn := 0; turn < len(order); turn++ {
		i, last, again := order[turn].gateway, turn == len(order)-1, order[turn].again
		var connected atomic.Bool
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
		attempt := request.Clone(httptrace.WithClientTrace(request.Context(), trace))
		attempt.URL.Scheme, attempt.URL.Host, attempt.Host = gateways[i].Scheme, gateways[i].Host, ""
		attempt.Header.Set("Authorization", "Bearer "+token)
		if len(gateways) > 1 && !again && request.GetBody != nil {
			attempt.Header.Set(apiv1.UnreadyHeader, apiv1.PassOver)
		}
		if turn > 0 {
			if attempt.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
		send := f.routes[i].roundTrip
		if len(gateways) > 1 {
			send = f.routes[i].watchedRoundTrip
		}
		if err = f.routes[i].checkAddress(request.Context(), attempt, send); err == nil {
			if response, err = send(attempt); err == nil {
				response, err = f.routes[i].checkAuthor(response)
			}
		}
		unready := err == nil && response.Header.Get(apiv1.UnreadyHeader) != ""
		if unready && response.Header.Get(apiv1.UnreadyHeader) == attempt.Header.Get(apiv1.UnreadyHeader) {
			response.Body.Close()
			order = comeAgain(order, turn)
			continue
		}
		if unready && again { // no other is readier, so it is judged by its answer alone
			unready = response.StatusCode >= http.StatusInternalServerError
		}
		failure, ok := errors.AsType[*net.OpError](err)
		proxy, proxied := errors.AsType[*ProxyError](err)
		unsent := !connected.Load() || ok && failure.Op == "dial" || proxied && proxy.Refused()
		if err != nil || unready || turnsTokenAway(response) || response.StatusCode == http.StatusServiceUnavailable {
			if f.preferred.Store(i + 1); request.Context().Err() != context.Canceled {
				f.routes[i].fail(err != nil && !unsent || errors.Is(err, errSilent))
			}
		} else {
			if turn > 0 {
				f.preferred.Store(i)
			}
			if !reads || !again { // one that is cut off may still answer a read
				f.routes[i].setback.Store(nil)
			}
		}
		if err == nil {
			if !turnsTokenAway(response) && (!unready || !reads || last) || request.GetBody == nil {
				return response, nil
			} else if fallback != nil {
				fallback.Body.Close()
			}
			fallback = response
			continue
		}
		if !unsent && !reads || request.GetBody == nil || request.Context().Err() != nil {
			return nil, err
		}
	}
	if fallback != nil {
		return fallback, nil
	}
	return nil, err
}

// turnsTokenAway reports whether a gateway has refused the token before it read the request. Another may accept it: see tokenVerdict.
func turnsTokenAway(response *http.Response) bool {
	return response.Header.Get("Meridian-Code") == outcome.Unauthenticated.String()
}

// inDoubt keeps the codes that mean "nothing was changed" for a gateway's own refusals. Connect has one for each way
// in which a connection can break: a reset is CANCELED, for example.
func inDoubt(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		failure, ok := errors.AsType[*connect.Error](err)
		if _, proxied := errors.AsType[*ProxyError](err); !ok || proxied || ctx.Err() != nil || failure.Code() == connect.CodeUnavailable || failure.Code() == connect.CodeDeadlineExceeded {
			return response, err
		}
		if hasCode(err, outcome.Unauthenticated) { // it could not be renewed
			return response, err
		}
		if message, is := request.Any().(proto.Message); is && !connect.IsWireError(err) {
			if _, err := proto.Marshal(message); err != nil { // so it was never sent
				return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("nothing was sent, since all text must be in UTF-8: %w", err))
			}
		}
		if !connect.IsWireError(err) || failure.Code() == connect.CodeCanceled { // a gateway cancels what it serves as it stops
			return nil, connect.NewError(connect.CodeUnavailable, cmp.Or(failure.Unwrap(), err))
		}
		return response, err
	}
}
