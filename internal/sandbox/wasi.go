package sandbox

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// wasiImports let language runtimes start. They show a world with no arguments,
// environment, files or sockets, whose clock and randomness are the message's.
var wasiImports = map[string]hostFunc{
	"args_sizes_get":    {"ii:i", (*instance).noStrings},
	"environ_sizes_get": {"ii:i", (*instance).noStrings},
	"clock_time_get":    {"iIi:i", (*instance).clock},
	"random_get":        {"ii:i", (*instance).randomBytes},
	"fd_write":          {"iiii:i", (*instance).print},
	"proc_exit":         {"i:", (*instance).exit},
	"poll_oneoff":       {"iiii:i", (*instance).sleep},

	"args_get":      always("ii:i", errnoOK),
	"environ_get":   always("ii:i", errnoOK),
	"sched_yield":   always(":i", errnoOK),
	"clock_res_get": always("ii:i", errnoUnsupported),
	"proc_raise":    always("i:i", errnoUnsupported),

	"fd_advise":               noFile("iIIi:i"),
	"fd_allocate":             noFile("iII:i"),
	"fd_close":                noFile("i:i"),
	"fd_datasync":             noFile("i:i"),
	"fd_fdstat_get":           noFile("ii:i"),
	"fd_fdstat_set_flags":     noFile("ii:i"),
	"fd_fdstat_set_rights":    noFile("iII:i"),
	"fd_filestat_get":         noFile("ii:i"),
	"fd_filestat_set_size":    noFile("iI:i"),
	"fd_filestat_set_times":   noFile("iIIi:i"),
	"fd_pread":                noFile("iiiIi:i"),
	"fd_prestat_dir_name":     noFile("iii:i"),
	"fd_prestat_get":          noFile("ii:i"),
	"fd_pwrite":               noFile("iiiIi:i"),
	"fd_read":                 noFile("iiii:i"),
	"fd_readdir":              noFile("iiiIi:i"),
	"fd_renumber":             noFile("ii:i"),
	"fd_seek":                 noFile("iIii:i"),
	"fd_sync":                 noFile("i:i"),
	"fd_tell":                 noFile("ii:i"),
	"path_create_directory":   noFile("iii:i"),
	"path_filestat_get":       noFile("iiiii:i"),
	"path_filestat_set_times": noFile("iiiiIIi:i"),
	"path_link":               noFile("iiiiiii:i"),
	"path_open":               noFile("iiiiiIIii:i"),
	"path_readlink":           noFile("iiiiii:i"),
	"path_remove_directory":   noFile("iii:i"),
	"path_rename":             noFile("iiiiii:i"),
	"path_symlink":            noFile("iiiii:i"),
	"path_unlink_file":        noFile("iii:i"),
	"sock_accept":             noFile("iii:i"),
	"sock_recv":               noFile("iiiiii:i"),
	"sock_send":               noFile("iiiii:i"),
	"sock_shutdown":           noFile("ii:i"),
}

// Numbers that WASI defines.
const (
	errnoOK          = 0
	errnoBadFile     = 8
	errnoUnsupported = 52
	clockRealtime    = 0
	fileStdout       = 1
	fileStderr       = 2
)

func always(s signature, errno uint64) hostFunc {
	return hostFunc{s, func(_ *instance, args []uint64) { args[0] = errno }}
}

func noFile(s signature) hostFunc { return always(s, errnoBadFile) }

func (p *instance) noStrings(args []uint64) {
	clear(p.output(args[0], 4))
	clear(p.output(args[1], 4))
	args[0] = errnoOK
}

// clock gives the message's time as the real time. The other clocks advance by a
// microsecond at each reading, as runtimes expect them to move.
func (p *instance) clock(args []uint64) {
	var now uint64
	if uint32(args[0]) != clockRealtime {
		p.ticks++
		now = p.ticks * 1000
	} else if p.message != nil {
		now = uint64(p.message.Now)
	}
	binary.LittleEndian.PutUint64(p.output(args[2], 8), now)
	args[0] = errnoOK
}

// randomBytes draws from a cipher, so that none of its bytes gives away another.
func (p *instance) randomBytes(args []uint64) {
	size := len(p.input(args))
	p.charge(int64(size) * priceByteIn)
	if m := cmp.Or(p.message, new(Message)); p.random == nil {
		p.random = rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%x %d %s", m.Secret, m.Seed, m.Self)))
	}
	var word [8]byte
	for b := p.output(args[0], size); len(b) > 0; b = b[copy(b, word[:]):] {
		binary.LittleEndian.PutUint64(word[:], p.random.Uint64())
	}
	args[0] = errnoOK
}

// print keeps the start of a handler's output, for its service's log.
func (p *instance) print(args []uint64) {
	file := uint32(args[0])
	if file != fileStdout && file != fileStderr {
		args[0] = errnoBadFile
		return
	}
	le := binary.LittleEndian
	var total uint32
	for i := range uint64(uint32(args[2])) {
		p.charge(priceImport)
		vector := p.input([]uint64{args[1] + 8*i, 8})
		text := p.input([]uint64{uint64(le.Uint32(vector)), uint64(le.Uint32(vector[4:]))})
		total += uint32(len(text))
		p.charge(int64(p.capture().write(text, file == fileStderr)) * priceByteOut)
	}
	le.PutUint32(p.output(args[3], 4), total)
	args[0] = errnoOK
}

func (p *instance) exit(args []uint64) {
	p.abort(p.trap(fmt.Sprintf("exit status %d", uint32(args[0])), true))
}

// sleep returns at once with no events, a second later by the monotonic clock.
// It can't be a trap, as Go sleeps before it prints a panic.
func (p *instance) sleep(args []uint64) {
	p.ticks += 1_000_000
	clear(p.output(args[3], 4))
	args[0] = errnoOK
}
