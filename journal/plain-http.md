# Plain HTTP

**The problem.** In `tools/peer`, service to service, 256 callers over HTTP/1.1 got 20,000 calls/s from six cores. The target is 45,000. A call took 242 µs of CPU, and 83 through the Go client.

**The roofline.** The system keeps about five cores busy, so 45,000 needs 110 µs a call, and a wait of 5.7 ms for three entries. In a profile on three cores, `net/http` and our handler had 28% of the time, of which
the two system calls that a request needs were 9, and applying entries 22%. The rest is paid for each entry and each frame, and 256 callers make small ones.

**Options.** A quiet machine, one grid, and each setting for 1.5 s in turn, three times (commit ea3485e4). The rows after the second include the plain loop.

| | calls/s | µs a call |
|---|---|---|
| **`net/http`: chosen** | 20,042; 19,828; 21,502 | 245; 249; 228 |
| a plain loop of our own | 22,217; 23,709; 24,275 | 216; 202; 198 |
| and 300 µs between the router's frames | 22,657; 24,865; 24,535 | 211; 190; 193 |
| and gaps between entries of 1.5 commits | 19,936; 23,824; 24,322 | 244; 201; 196 |
| and of two thirds of a commit | 23,582; 22,868; 24,072 | 202; 209; 199 |

The plain loop (commit e6ea5b27) takes a connection over at its second call. It parses only the simplest form of a request, passes that to the same handler, and gives the connection back to `net/http` at any other form.
It saves the goroutine that watches for a hang-up, and most deadlines. A test compares its parser with the standard one.

**The choice.** The loop gains 11 to 20% by itself. With it and a shorter call path the figure was 25,171 calls/s (25,015 to 26,759), so **the target is missed either way**. That isn't worth a second parser of HTTP on the public port,
beside a well-kept one. A caller who needs the rate has the Go client, which gave 70,181 (67,934 to 73,886) with 2,048 calls in flight.

**Wrong guesses.** That a frame for each request was a large part: the router's gap gained 1 to 5%, which would be paid for by every lone call's wait. And that the gap between entries mattered: in a closed loop it only trades wait for CPU.
