package gateway

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/grid"
)

const (
	// maxUnsentBytes bounds the outcomes and responses that wait for one token's clients to read them. It is less while
	// other tokens have some too.
	maxUnsentBytes = 256 << 20
	// gatewayUnsent is shared among tokens as an admission.Pool, so one alone can take a fifth of it.
	gatewayUnsent = 5 * maxUnsentBytes
	unsentReserve = 4 << 20
)

// addUnsent charges bytes that wait for a client, or gives them back. It reports whether the token had room for more.
func (g *Gateway) addUnsent(b *bearer, bytes int64) bool {
	var own int64
	if b.user != nil {
		own = b.user.held.unsent.Add(bytes) - bytes
	}
	held, used := b.unsent.Add(bytes)-bytes, g.unsent.Add(bytes)-bytes
	return unsentAdmits(held, used, bytes) && b.userMayKeep(own, held, used)
}

// reads reports whether a token's clients keep up well enough to be given more. It fails well before addUnsent does,
// so that a slow reader is refused calls, and doesn't lose their replies.
func (g *Gateway) reads(b *bearer) bool { return g.mayKeep(b, 8) }

// mayKeep reports whether a token may have so many quarters of the unsent bytes that it has.
func (g *Gateway) mayKeep(b *bearer, quarters int64) bool {
	var own int64
	if b.user != nil {
		own = b.user.held.unsent.Load() * quarters / 4
	}
	held, used := b.unsent.Load()*quarters/4, g.unsent.Load()
	return unsentAdmits(held, used, 0) && b.userMayKeep(own, held, used)
}

// userMayKeep is true of any other token. It takes the unsent bytes of the user, of its tenant and of the gateway.
func (b *bearer) userMayKeep(own, held, used int64) bool {
	return b.user == nil || userMayHold(own, held, max(int64(admission.Pool{Size: gatewayUnsent, Used: int(used)}.Share()), unsentReserve))
}

// dropsBehind reports whether a pipeline is to drop a large outcome that would wait behind so many bytes. Near its token's limit it keeps
// a few, so that its link stays busy while it fetches the next. Many pipelines pass the limit even so, and each then keeps one turn.
func (g *Gateway) dropsBehind(b *bearer, waiting int64) bool {
	return waiting >= unsentReserve && !g.mayKeep(b, 5) || waiting >= turnBytes && !g.mayKeep(b, 4)
}

func unsentAdmits(held, used, more int64) bool {
	return admission.Pool{Size: gatewayUnsent, Reserve: unsentReserve, Used: int(used)}.Admits(int(held), int(more))
}

// A response is the writer for a request that has been let in. A handler may take its time, but the client has
// bodyTimeout for each MiB, and what waits for it is charged to its token.
type response struct {
	http.ResponseWriter
	gateway *Gateway
	bearer  *bearer
	kept    int64 // charged for what the handler holds beside what it writes
	written bool
	broken  bool // a write had no room
}

// respond lifts the short deadline that a request came with. The caller must end the response.
func (g *Gateway) respond(w http.ResponseWriter, b *bearer) *response {
	r := &response{ResponseWriter: w, gateway: g, bearer: b}
	r.writeBy(time.Time{})
	return r
}

func (r *response) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *response) writeBy(t time.Time) { http.NewResponseController(r).SetWriteDeadline(t) }

var errNoRoom = errors.New("the token's clients have too much to read")

// keep sets the charge for what the handler holds, which compression can make far more than it writes. It reports whether
// the token has room for that.
func (r *response) keep(bytes int64) bool {
	more := bytes - r.kept
	r.kept = bytes
	return r.gateway.addUnsent(r.bearer, more) || bytes <= 2*maxCopiedBytes
}

func (r *response) Write(p []byte) (written int, err error) {
	if charge := int64(len(p)); len(p) > maxCopiedBytes { // the request's weight pays for a small one
		defer r.gateway.addUnsent(r.bearer, -charge)
		r.broken = !r.gateway.addUnsent(r.bearer, charge) || r.broken
	}
	if r.broken {
		return 0, errNoRoom
	}
	r.written = true
	defer r.writeBy(time.Time{})
	for part := range slices.Chunk(p, grid.MaxBodyBytes) {
		r.writeBy(time.Now().Add(bodyTimeout))
		n, err := r.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (r *response) Flush() {
	r.writeBy(time.Now().Add(bodyTimeout))
	http.NewResponseController(r.ResponseWriter).Flush()
	r.writeBy(time.Time{})
}

// end aborts a response that is broken, or an empty body could pass for an empty message.
func (r *response) end(request *http.Request) {
	if r.broken {
		panic(http.ErrAbortHandler)
	}
	if r.writeBy(time.Now().Add(bodyTimeout)); r.written {
		flushStream(r.ResponseWriter, request)
	}
}
