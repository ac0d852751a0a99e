# A frame is written by whoever sends it

A replica makes thousands of small exchanges a second, and an exchange was known to cost about 50 µs of CPU on small
virtual machines. Encrypting 200 bytes is a tiny part of that. The rest is system calls, and waking threads.

The usual transport in Go has a writer goroutine behind a channel, and a reader in `tls.Conn.Read`. Each frame then
wakes a goroutine to write it, and costs two reads, since Go tries the socket again before it waits.

## Options

`go test -bench Round -cpu 4 ./internal/platform/transport`: a hub sends to its peers and waits for each one's answer, all in one
process. The figures are µs of CPU for one exchange, both ends together: the median of three runs of 0.4 s, taken
alternately on a 32-core virtual machine that was busy with other work (load 10). The range is in brackets.

| | 1 peer, 200 B | 6 peers, 200 B | the same, 1 ms between rounds | 16 KiB, 1 ms between |
|---|---|---|---|---|
| **chosen**: inline write, one read, raw calls | 17 (15–27) | 29 (29–32) | 43 (42–46) | 95 (90–100) |
| but always through a writer goroutine | 26 (23–32) | 45 (42–47) | 62 (55–74) | 105 (105–120) |
| but with calls that tell the scheduler | 25 (17–29) | 26 (24–35) | 54 (49–82) | 96 (93–123) |
| but reading until the socket is empty | 22 (20–25) | 28 (24–29) | 45 (43–51) | 99 (96–112) |
| all three: close to the usual design | 30 (29–33) | 48 (44–56) | 76 (76–91) | 127 (113–139) |

With pauses, a round took 124 µs against 217 µs. Each alternative is a one-line edit, so none has a commit: queue
every frame in `link.send`; `Syscall6` for `RawSyscall6`; `n > 0` for `n == readBytes` in `conn.read`. The writer in
that variant is started on demand rather than parked on a channel.

- **The inline write is most of the gain**, a third. TLS can't survive a write that would block, so it writes into a
  buffer of ours, and we make the system call. What the kernel doesn't take is left to a goroutine.
- **Raw calls** seem to help when threads sleep between rounds, as a replica's do. Without pauses they made no difference.
- **Saving the second read** was expected to matter, and is within the noise here. It stays because it costs one
  comparison. The price: if a peer's last bytes and its close arrive together, the close is noticed only at our next
  write, which is at most a sweep away.

A Brief lane follows the same reasoning. `go test -bench Do ./internal/platform/process`: 97 ns to run a function inline, 630 ns
to hand it to the lane's goroutine and hear back, and that is with the threads already awake.

## Idle connections

Pinging each of 110 connections every second would, at the cost above, take about half of the 1% of a core that an idle
replica may have (reasoned, not run). So the receiver answers instead: whoever has read something and written nothing by
the next sweep sends a pong. Traffic that flows both ways needs nothing more; 3 s of silence after a write means a dead
connection, however long the frame; a connection with no traffic is pinged every 15 s and closed after 2 minutes.

`-bench Idle`: 111 transports with 110 connections between them take 0.83% of a core in all, and 16 KiB for each end.

## One connection for both directions

Two one-way connections would need no tie-break, but each frame would draw a bare TCP acknowledgement that can't ride
on the answer, and there would be twice the handshakes (reasoned). So crossed dials are settled before any frame is
sent: the node with the lower name closes the other's.
