# S1920: a group waited for a minute after the only holder of a copy was back

**Found by** wide seed 601090 of the simulation.

**How it showed.** A move's source was down, and so were most replicas that had the copy. The last holder was away for 40 s. When it was back, the others took 16 s, 50 s and over 60 s to fetch 100 KiB from it. Their group answered nothing meanwhile.

**The cause.** A replica asks each of the source's replicas and of its peers in turn. Its timeout had doubled to 4 s, so one round among ten silent senders took over 40 s.

**The fix** ([`transfer/window.go`](../../internal/replica/transfer/window.go)). The timeout isn't doubled once both groups have been asked in vain. A page that comes late still lengthens it, so a slow sender gets its time.

**It costs** about one small frame a second from each replica that waits.

**The test.** `TestAGroupServesSoonOnceItsLoneHolderIsBackAfterALongTime`, in `sim`. Two of its three cases fail without the fix.
